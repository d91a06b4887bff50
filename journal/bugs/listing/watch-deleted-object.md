# An exact pass could have an object that was deleted before it

Found by an independent model, in the recorded history of a real cluster, before any release had the code.

## How it showed

While links between nodes were cut, `diff` reported a key as added. Its DELETE had been acknowledged 240 ms before the command began, which G4 forbids.
`ls --apply-changes`, `scan` and `sync` use the same changes, so a billing job could have charged for the object, or for both names of a finished rename.

## Cause

The writer and the feed server each missed another disk, so neither the PUT nor the DELETE became stable. The call that opened the [watch](../../../docs/reference/block-api.md#watches) named the key as unstable.
The next call settled it by a quorum read, at a clock after that call's position. The feed therefore reported the key again in the following call. That was already the second read, which applies removed objects and ignores deletions.

The client had one more call for this purpose, but made it only if the first call of its first read *returned* unstable names, not if that call *settled* some. A pass of under 500 ms has no call in between.

Reading the code gave a second cause. A quorum read that races with a disk's report leaves its entry unstable, so the feed still took the object for one that may exist.

## Fix

- The client adds the call whenever the previous one may have settled a name. If a standby answers meanwhile, the first read starts again, because the standby has its own unstable entries.
- After a read that has raced, the entry keeps the tombstone's counter and a new clock. A cursor from that clock on gets no removed object below that counter. An earlier cursor still does, because its final instant may precede the deletion.

## Tests

`TestExactPassLacksUnstableKeysThatWereDeletedBeforeIt` and `TestWatchReportsNoRemovedObjectOnceAQuorumReadHasConfirmedItsDeletion`. The restart after a standby's reply has no test of its own.
