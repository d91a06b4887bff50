# A download failed although every stripe could be decoded

**Found by** a review of the read path before 0.4.0. No release had it.

**Symptom.** More than `P` disks had one damaged block each, in different stripes of one object. Every stripe still had `k` intact
blocks, and 0.3.2 served such an object. A GET now ended after its first stripe with "too few intact shards". At 3+1, two flipped
bits in neighboring stripes sufficed, as did one bit on each of two disks of a 12+4 set with three disks down. No wrong byte was sent.

**Cause.** A download reads [runs of four stripes](../../decisions/writes/download-cpu.md) with one call to each disk. One bad checksum or bad sector
failed the disk's whole run, so the parity applied to the run and not to each stripe. Repairs were not affected: they read single stripes.

**Fix.** A run that fails with a damaged disk is read again stripe by stripe (`readRunByStripe`). A run that fails only because of
unreachable disks is not, since that would double the wait for the same error. Keeping the intact blocks of a damaged run would save
the second read, but a bad sector fails the call itself, and the case is rare.

**Test.** `TestDownloadDecodesEachStripeOfAnUnreadableRun`.
