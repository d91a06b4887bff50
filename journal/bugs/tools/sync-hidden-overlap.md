# `sync --delete` deleted its own source through a bind mount

Found by an independent model. After `mount --bind data/run1 src`, as two volumes of a container give, `sync src data --delete` copied the files to `data`,
deleted `data/run1` and with it the source, and exited with 0. The check compared each side with the ancestors of the other, and no ancestor of a mount point reveals where it comes from.

Now each listing compares the device and inode of every directory with the top of the other side, and fails before any copy or delete. Parsing `/proc/self/mountinfo` would refuse sooner, but only on Linux.
A third mount, of a part of one side within the other, was still not detected, which became [mirror-10](mirror-10.md).

Two URLs of one bucket without the block API had the same gap. The sample of the inner prefix had to be equal and not empty, so a new or a busy prefix passed.
Now one common object with the same time suffices, in the inner or the outer prefix.

Tests: `TestOverlapThroughABindMountIsRefused`, `TestOverlapUnderTwoURLsIsRefusedIfTheInnerPrefixIsEmptyOrBusy`.
