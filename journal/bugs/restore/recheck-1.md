# recheck-1: a backup of 0.2.0 that is copied over upgraded disks is not refused

Found by an independent model that tested the last fixes.

## How it showed

The disks opened with the later state, and 20 of 20 sampled later objects were unreadable. A current backup that was copied with `cp -u` was ignored silently. e9d423d has no check either.

## Cause

Since [placement-2](placement-2.md), the guard of [operator-7](operator-7.md) needs an outdated copy of the manifest's tail. Such a restore leaves the later one.

## Fix

After `cp -u`, the directory has exactly the bytes of a backup that was refreshed in place. Only the files' origin differs. So each open records the creation time of its manifest marker in the name of an empty file. No copy keeps that time, and `chown` does not change it. A directory with the markers of two copies is refused if one of them was created there by an open.

An identity file that is older than the format of the index is refused too. That needs no record, and so also protects a disk that an earlier build has converted.

## Rejected and failed attempts

The first version took `manifest-tail` beside any earlier identity for proof. `TestDriveWithoutAFreeByteMigrates` failed: on a full drive, the conversion of version 1 flushes the index before it rewrites the identity. Version 1 is now compared with the payload log.

## Tests

`TestBackupOverOtherFilesIsRefused`, of which four cases fail without the fix. The script held in 3 of 3 runs, and in 3 of 3 with `--update`. So did those of operator-7 and placement-2.

## Cost

One more rename for each open. On a file system without creation times the change time serves, and a `chown` after `cp -u` then hides the mistake.
