# `sync --delete` destroyed files that both sides reached through a nested mount

**Found** by an independent model's test of 0.4.0.

**How it showed.** `project/inputs` was a bind mount of `archive/raw`. Two runs exited with 0, and left no copy.

**Cause.** Each directory was compared only with the other side's top, as the [earlier fix](sync-hidden-overlap.md) admitted.

**Fix.** It is also compared with each mount point within the other side, from the kernel's table. A table of all walked inodes would need no `/proc`, but would miss an excluded mount, and excluding it is what a user tries after the refusal.

**Cost and limits.** Between directories, a mount point is opened even if it is excluded, so a hung one blocks the run. Only Linux has the table.

**Tests:** `TestOverlapThroughANestedMountIsRefused`, which needs the right to mount.
