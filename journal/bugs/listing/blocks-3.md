# ListMultipartUploads beyond its prefix answered 200 without a quorum

Found by an independent model's test of 0.4.0.

## How it showed

With a `key-marker` beyond the `prefix`, the listing answered 200 beyond parity, and for a deleted bucket.

## Cause

The range was empty, so the scan asked no disk.

## Fix

It scans a range that can hold no upload instead. ListParts reads its upload in any case, and the listings of objects had this fix already.

## Test

`TestUploadListingBeyondItsPrefixChecksTheBucketAndTheQuorum`.

## Cost

One scan of each set for such a page.
