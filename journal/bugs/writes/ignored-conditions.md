# Malformed conditions protected nothing

An independent model found this with boto3 and raw requests, before any release had conditional writes.

**How it showed.** Each of these requests got 200, and replaced or deleted an object that its sender meant to keep.

| request | origin |
| --- | --- |
| `If-None-Match` with `"*"`, `'*'`, `\*` or `W/"*"` | a client that quotes every ETag, or a shell with other quoting rules |
| `If-None-Match: owner.txt` | an unquoted `*`, which the shell has expanded |
| `If-None-Match: ""` | an unset variable between quotes |
| `<Etag>` or `<IfMatch>` in DeleteObjects | a document that was written by hand |
| `If-Modified-Since` on a write | the manual promised 501 for a condition on a time |

**Cause.** A malformed `If-Match` matches nothing, and so fails safely. A malformed `If-None-Match` also matches nothing, and so always holds. The XML decoder skips unknown elements.

**Fix.** They get 400 `InvalidArgument`, 400 `MalformedXML` and 501. To accept only `*` or an MD5 would also catch a file name without a dot, but the public conformance tests expect 200 for `ABCORZ`. So an unquoted ETag may have letters, digits, underscores and hyphens.

**Tests.** `testRefusedConditions` and `TestDeleteRequestRejectsBadDocuments`.
