# registers-3: a multipart copy onto itself got 503 when it met a purge

**Found by** an independent model that checked clients' records against the promises.

**Symptom.** 3 of about 7,300 such copies got `SlowDown`, "The object kept changing", without a fault or another writer, at a purge interval of 2 s.

**Cause.** A purge refused the commit on all but one disk. The next attempts read their source from a quorum without that disk. Their promise went to all disks, and the first `Q` replies included it,
so each attempt took the refused commit for a newer source. A trace of the test showed three such attempts in one instant.

**Fix.** A rewrite's promise needs `Q` disks that have no higher version, and ignores the replies of the others. That equals a run in which those replies are late, so the argument for safety is the same.
Reproposals are unchanged.

**Option that lost, by reasoning.** Reading the source from all disks would meet the promise that the other disks have already made, which excludes that version.

**Cost.** If 1 to `P` disks have a higher version and another is silent, the round waits until that one is late.

**Tests.** `TestMultipartSelfCopyOutlastsAPartialPurge` orders the replies, and failed in 16 of 16 cases before the fix. Without that order about a third of the cases failed, some by taking 5 to 9 s.
The script showed the bug in 3 of 5 runs before, and held in 3 of 3 afterwards; it is probabilistic.
