# stress-1: large PUTs collapsed on saturated drives

Found by an independent model that tested overload.

**How it showed.** With 40 uploads of 32 MiB on four equally slow drives, 118 to 120 of 120 PUTs got 503.

**Cause.** A disk refuses blocks beyond 48 MiB in progress. The upload took that for a failure and dropped the disk, and P + 1 refusals ended it.

**Fix.** A refused block is sent again with backoff, for up to 30 s. The disk is dropped only if a quorum remains and it is spare or late. The sync that ends an upload has its own headroom. The time for which a disk may delay an upload grows with the latency of the quorum.

**Tried and rejected.** A reviewing model found two traps: a block that is sent from a released buffer gets a valid checksum for another upload's bytes, and sending from the writer's goroutine deadlocks on the budget. The longer allowance at first applied to spare disks too, and `TestReproposalOutlastsItsReaders` showed the needless wait.

**Tests.** `TestUploadsSlowDownToTheRateOfTheDrives` fails without the fix.

**On the real programs.** All 120 PUTs succeeded in 4 of 4 runs on tmpfs, on a busy machine. One of them still dropped a disk 123 times.

**Cost and limits.** A refused block crosses the network again, and holds its stripe's buffer meanwhile.
