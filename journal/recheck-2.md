# recheck-2: two unrelated rollbacks count as the restore of a whole set (open)

Found by an independent model that tested the last fixes.

## How it showed

One disk was rolled back, healed and later paused. The other three were then rolled back, and the set served old values.

## Cause

The flag of [sequences-3](sequences-3.md) lasts for the disk's whole boot.

## Fix

None yet. The flag could end once every disk of the set has voted.

## Tests

The script `recheck/2`, which is expected to fail.
