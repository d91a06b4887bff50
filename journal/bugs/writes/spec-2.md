# DeleteObjects with an empty `VersionId` deleted the current object

Found by an independent model's test of 0.4.0.

## How it showed

`<VersionId></VersionId>`, as from an unset variable, deleted the object of an unversioned bucket for good, and added a marker in a versioned one.

## Cause

The element was decoded into a string, where empty and absent are the same.

## Fix

A request that deletes or replaces never reads an empty or malformed field as an absent one. The audit of all such requests found:

| field | was | is |
| --- | --- | --- |
| empty `VersionId` in a batch | a delete of the current object | an error for that key |
| empty `Size` or `LastModifiedTime` | an unconditional delete | 501 |
| repeated `Key` or `VersionId`; markup inside one; an unknown element beside `Object`; bare text in one | the last one counted, or it was omitted | `MalformedXML` |
| repeated `versionId` in the query; different values of `x-amz-copy-source` | the first one counted | 400 |
| empty `If-Modified-Since`, `If-Unmodified-Since`, `x-amz-if-match-*` or expected bucket owner | an unconditional write | 400 |
| empty or malformed `x-amz-copy-source-if-none-match` or `-since` | an unconditional copy | 400 |
| empty `x-amz-copy-source-range`, `Content-Range` or `x-amz-write-offset-bytes` | the whole object | 400 |
| empty `x-amz-metadata-directive` or `x-amz-mp-object-size` | the default | 400 |
| empty `x-amz-object-lock-*` or customer key | an unprotected object | 400 |

Empty values of `If-Match`, `If-None-Match`, `ETag`, `uploadId`, `partNumber`, checksum headers and lifecycle numbers were refused already.
Three kinds stay accepted, because the empty value has a meaning: an attribute such as `x-amz-tagging` or `x-amz-acl`, which then requests none; a lifecycle `Prefix`, which selects the whole bucket; and a part's checksum element in a completion, whose ETag identifies the part.

## Test

`s3api/empty_fields_test.go`.

## Cost

A client that sends such a field now gets an error.
