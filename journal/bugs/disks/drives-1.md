# drives-1: an exhausted disk never returned after deletes

Found by an independent model that tested the fixes for storage.

**How it showed.** Records had exhausted one small drive. After every object was deleted, it still had no free byte and did not vote. Neither a restart nor `disk replace` helped. The release before had recovered, so this was a regression of [storage-7](storage-7.md) and [C12](C12.md).

**Cause.** A disk frees space only while it votes, and its catch-up needed space. It also blocked the purge until `retire_after`, so even a new index had to take every tombstone. The author of that fix had known the first half, and had documented it as a limit.

**Fix.** An exhausted disk is retired after 8 s, so its set purges. It compares its records with those of at least Q members, and removes the shard files of each version that all of them have replaced. That needs no write. If over half of its index is obsolete, it discards the index under the rule of `disk replace`. A disk that may belong to another history does neither. A catch-up that does not fit leaves the journal room for the next start.

**Tried and rejected.** Without the early retirement, the test with many records still failed. Emptying the whole directory was rejected, because nothing shows that the other disks can rebuild every shard.

**Tests.** `TestExhaustedDiskReturnsAfterDeletes` deletes one large object, or many records. Both cases fail without the fix, and so does `TestCatchUpThatDoesNotFitLeavesRoomForAStart`.

**On the real programs.** The script held in 3 of 3 runs. It had held in 0 of 3 without the early retirement, and in 1 of 3 while the discard needed two comparisons and a catch-up could use up the journal.

**Cost and limits.** Such a disk scans its set's records for up to 1/9 of the time. Small objects are in [recheck-4](recheck-4.md).

## Repeated starts

With keys of 1,000 bytes, the third start of an exhausted disk failed. Each start took ballast for a new `MANIFEST`, and a waiting flush then took the space of the old one. The disk stayed offline, so it could not free anything.

| change | starts that succeeded in the test |
| --- | --- |
| none | 2 |
| A new `MANIFEST` first takes the space of the obsolete one that Pebble keeps. What an open frees refills the ballast at once. | 11, and under 8 in 3 of 60 runs: each start also adds a journal entry |
| A start without room in the journal stores its state with the first write that has room. | all 30 |

The last change is safe because no stored cursor can name a boot that has written nothing: a registration, an export and a vote each write first. `TestExhaustedDiskOpensAfterRepeatedStarts` fails without these changes.

The script then held in 2 of 3 runs, on a machine with over 100 runnable threads. In the third the disk was still unready after its 90 s. In five runs with a longer limit the disk was always ready, after 35 to 130 s. The probable cause is the pause after each comparison, which is eight times its duration. Three later runs held.

## Beside a withheld disk

A model that read the code suspected a deadlock: at 3+1, a withheld disk waits for a quorum, and an exhausted one for deletes. That state exists, with two disks out at a parity of one. A discard would not end it, because the exhausted disk has no room to register the blank one's boot. The set returns without a command once that drive has space (`TestFaultedDiskKeepsItsIndexUntilAnExhaustedOneHasSpace`), so nothing was changed.
