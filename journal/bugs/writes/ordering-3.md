# ordering-3: a write that is cancelled just after its handshake replaces a later one

**Found by** an independent model that tested the order of writes, which also proposed the fix.

**Symptom.** With half of the closes lost and a node paused for 4 ms, 27 to 95 of 600 acknowledged PUTs were replaced.

**Cause.** The kernel dates the handshake in whole ticks. The time since then was thus no upper bound, and the node skipped its probe.

**Fix.** The handshake counts as one tick older.

**Test.** `TestUnconfirmedTimeCoversTheWholeConnection` fails without the fix. The script held in 3 of 3 runs.

**Cost.** A few more first writes of a connection need a probe; not measured.
