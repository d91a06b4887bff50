# W7: `recover` cannot list every lost object if at most `P` disks survive (open)

Found by reading.

**Symptom.** An object that had missed the only survivor is gone, and the report says only that such objects may exist.

**Why it cannot be fixed.** A write is acknowledged without `P` disks of its set. If only those survive, they have the same bytes as in a run without that write, and no other set stores its name. Listing it would need a further copy of every name, which a cluster of one set has nowhere to put.

**Test.** `TestKnownBugRecoveryOmitsALostObject`.
