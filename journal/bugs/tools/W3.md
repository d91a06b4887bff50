# W3: one common object tied a manifest without a scope record to a bucket

Found by a model that reviewed `diff`, by reading.

## How it showed

If one client wrote the same marker into two buckets within a second, `diff` reported all other keys of the first as deleted from the second.

## Cause

One object with an equal ETag and time was accepted as proof.

## Fix

Without a record for `OLD`, deletions must not outnumber the common objects.

## Rejected and failed attempts

Requiring the flag for every such `OLD` would break the documented `mv current.csv previous.csv`.

## Tests

`TestOneCommonObjectDoesNotTieAManifestToABucket`, which fails without the fix.

## Cost

The deletion of over half of such a manifest's objects needs `--allow-other-location`. A replica with the original's times and most of its objects still passes: it gives the same input as the original after deletions, so no rule can tell them apart.
