# suspects-11: two rolled-back drives served old values

**Found by** an independent model that tested suspected bugs.

**Symptom.** At 3+1, two drives were replaced by earlier copies. The third disk had been down since before those, and the fourth was down now. The set was ready, and returned overwritten and deleted objects.

**Cause.** Only a peer's cursor could show that a disk was an older copy, and no reachable peer had one.

**Fix.** The node is a second witness. After each batch of a voting disk, it writes that disk's cursor to a *sync mark* in its cache directory (internal/disk/sync_marks.go). A disk that opens behind its mark does not count among the `P + 1` intact sources of a catch-up. The mark is written in the background and never synced, so a lost one causes no false alarm, and a hung cache volume delays no write.

At first a set served as before if all N disks were behind their marks. [recheck-2](recheck-2.md) removed that exception.

**Tried and rejected.** 
- The change time of the identity file also changes in an upgrade or a `chown`, after which one absent node would stop the set.
- Marks in the state directory would survive the documented restore, and block it.
- Marks from boots that never vote would turn a drive that briefly looked empty into an older copy.

**Tests.** `TestOlderCopiesFormNoQuorumWithAStaleDisk`. `TestDrivesThatReturnAfterEmptyDirectoriesAreNoOlderCopies` checks for false alarms. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** Up to 200 small unsynced writes a second for each busy disk; the effect on speed was not measured. A restore that lacks a disk now needs the empty cache directories that its procedure asks for. A machine that is rolled back together with its cache directory is still undetected.

**Why the rest has no fix.** Take two runs at 3+1. In both, disk 2 stops, disks 0 and 1 are copied, node 3 stops, and nodes 0 to 2 start on those copies without later marks. In the first run a delete was acknowledged after the copies were made, and in the second nothing happened. Nodes 0 to 2 hold the same bytes in both. The second run has lost one disk and must be served (`TestCurrentCopiesWithoutSyncMarksFormAQuorumWithAStaleDisk`), so the first is served too. Evidence that files were copied does not separate the runs, and a block snapshot leaves none.
