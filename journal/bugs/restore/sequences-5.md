# sequences-5: a replaced secret works again after restores of two backups

Found by an independent model that tested sequences of faults on the fixes.

## How it showed

A key was rotated between backups A and B. After a restore of A, another rotation and a restore of B, B's secret worked.

## Cause

A rotation records only the secret that it replaces, and after the first restore that is A's again.

## Fix

A node's file also has the last secret that it has read. That one counts as replaced once a read that began afterwards returns another, unless the other is itself replaced. So a restore alone replaces nothing, and an operator who restores the wrong backup first keeps the current secret.

## Wrong guesses

This was first rejected, for fear of disabling the winner of [concurrent rotations](../cluster/placement-3.md). But the register is linearizable, so a secret that a later read no longer returns never comes back. Only the order of the reads' starts may be used, not that of their ends.

## Tests

`TestRestoresOfTwoBackups` fails without the fix. The script held in 3 of 3 runs.

## Cost

A node also rewrites its file when it first reads a new key.
