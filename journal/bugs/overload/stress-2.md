# stress-2: range reads kept each other slow

Found by an independent model that tested overload.

**How it showed.** After a burst of 2 s, range GETs stayed at a third of their offered rate.

**Cause.** A read of at most P blocks has no other disk to compare with, and asked all disks after a constant 50 ms. That load kept every queue above 50 ms.

**Fix.** Such reads use `hedge.Policy`: the delay follows their mean latency, and a hedge needs a later read that has been answered, or is the one probe of its period.

**Tests.** `TestRangeReadsDoNotMultiplyOnSaturatedDrives`: 7.9 block reads for each range before, and 1.03 to 1.26 in 12 runs after.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** When all drives are slow, a read waits for three times their mean latency before it avoids a stalled one.
