# recheck-1: a backup of 0.2.0 that is copied over upgraded disks is not refused (open)

Found by an independent model that tested the last fixes.

## How it showed

The disks opened with the later state, and 20 of 20 sampled later objects were unreadable. A current backup that was copied with `cp -u` was ignored silently. e9d423d has no check either.

## Cause

Since [placement-2](placement-2.md), the guard of [operator-7](operator-7.md) needs an outdated copy of the manifest's tail. Such a restore leaves the later one.

## Fix

None yet. The earlier guard caught this, but refused every backup that was refreshed in place. [sequences-4](sequences-4.md) needs the same decision: which files belong to which copy.

## Tests

The script `recheck/1`, which is expected to fail.
