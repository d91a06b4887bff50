# faults-3: one slow drive kept the other disks of its set from becoming healthy

**Found by** an independent model's test. With one drive at about 6 s for a sync, a replaced or restarted peer stayed `healing` for good, and no purge ran.

**Cause.** A session waits for every member. A write-back takes up to three syncs, so it exceeded its 10 s and ended each session. The disk answers heartbeats from memory, and was a member of the next.

**Fix.** Disks report their mean sync time. While another disk waits for a sync, the session leaves out those above 1 s, if `Q` remain. Otherwise it includes them, with a timeout of 75 s, so that purges go on.

**Rejected.** Treating the disk as absent would stop the purges and retire a disk that works. The longer timeout alone makes each restarted peer wait for about a minute.

**Test.** `TestSlowDriveStopsNeitherHealingNorPurges` fails without either part.

**Cost.** Purges of such a set take minutes. Its lag is not reported to the gateways, even under overload.
