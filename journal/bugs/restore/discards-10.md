# discards-10: `recover --delete-lost` deletes intact objects if drives vanish

**Found by** an independent model that tested the discards of disks.

**Symptom.** Two directories of a healthy set at 3+1 vanished for 2 s during the command. It exited 0, and 294 to 738 of 1,000 objects answered 404.

**Cause.** A disk reported a missing path as a missing shard. Its health check, which notices an unmounted drive, runs only every 0.4 s.
The command read each object once. During a handoff it also ignored the shards on the old disks.

**Fix.** A disk verifies its directory before it reports any file as absent, and otherwise goes offline. Those two calls can still
straddle a remount, so the command reads the lost objects again after 1 s. It deletes none unless all are lost again and no survivor
has restarted. During a handoff both reads include the parent, and an unreachable parent counts as a read error.

**Not covered.** A shard directory that someone moves away for longer than both reads, while the index stays, looks exactly like a deleted one.
After `mv` to another directory and after `rm -r`, every path under the disk has the same content and times. The second run is what
`--delete-lost` is for, and it must delete those objects. No timeout separates them, because the directory can return at any later time.

**Tests.** `TestRecoveryKeepsObjectsWhoseFilesVanishBriefly` and `TestRecoveryKeepsAnObjectThatAnUnreachableParentHolds` fail without the fix.
The script held in 3 of 3 runs.

**Cost.** One `stat` for each absent file. `--delete-lost` takes 1 s longer, and reads the lost objects twice.
