# tools-6: `ls` omitted objects at a fractional bound

Found by an independent model that tested the clients and connectors.

## How it showed

`--modified-since` with microseconds missed a later PUT of the same second. `--max-size 4.1MB` omitted an object of 4,100,000 bytes.

## Cause

Only the object's time was rounded, and sizes were multiplied in floating point.

## Fix

Both time bounds are rounded down, so consecutive periods still share no object. Sizes are multiplied as fractions. The age `6M` is refused as ambiguous.

## Tests

`TestBoundsIncludeTheObjectsAtTheirLimit`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

None.
