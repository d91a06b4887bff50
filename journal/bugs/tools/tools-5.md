# tools-5: two gaps in the guard of `diff` listed every key as deleted

Found by an independent model that tested the clients and connectors.

## How it showed

`diff s3://results/2027/ s3://results`, and two manifests of different buckets with `--assume-complete`, gave all keys of `OLD` as deleted.

## Cause

The check of nested locations had one direction. A `NEW` without a record skipped all checks of the location.

## Fix

Both directions are refused. A `NEW` without a record must share a key with `OLD`, or an object if neither has a record, unless it is empty. Applying the stricter rule of [W3](W3.md) here failed `TestDiffPrintsNothingBeforeTheLastRowIsChecked`, a documented use.

## Tests

`TestDiffRefusesAWiderLocationAndUnrelatedManifests`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

Those comparisons need `--allow-other-location`.
