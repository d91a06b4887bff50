# operator-8: one unrestored node stops a restored cluster

Found by an independent model that tested the operator's tools.

**Symptom.** A node of a recovered original was cut off during the restore. At its return all restored nodes went out of service.

**Cause.** The later recovery wins once it has a quorum, and the node derived that from the phase of its own disk. Peers of another history are not suspect, so the phase never showed their absence.

**Fix.** Toward a conflicting peer, a node claims a quorum only after a quorum read. The same holds before a node that has met a conflict gives its table to an emptied one.

**Tests.** `TestUnrestoredNodeOfARecoveredClusterStopsNoOther` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** An exchange between conflicting nodes can take 750 ms longer in each direction.
