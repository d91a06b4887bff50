# sequences-5: a replaced secret works again after restores of two backups (open)

Found by an independent model that tested sequences of faults on the fixes.

## How it showed

A key was rotated between backups A and B. After a restore of A, another rotation and a restore of B, B's secret worked.

## Cause

A rotation records only the secret that it replaces, and after the first restore that is A's again.

## Fix

None yet. Saving each secret that a node has read would also disable the winner of two concurrent rotations, which is [placement-3](placement-3.md).

## Tests

The script `sequences/5`, which is expected to fail.
