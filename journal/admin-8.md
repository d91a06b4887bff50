# admin-8: a gateway's old cache file blocks a new cluster

Found by an independent model that tested the operator's tools.

**Symptom.** Storage machines were formatted again with the same files. They adopted the old table from a gateway's cache directory, and stayed unavailable with blank disks.

**Cause.** A formatted node joins any cluster with its files that it hears of. It cannot tell a new cluster from a mistaken format of a real one.

**Fix.** Not fixed, because the refusal is the safe side. The nodes now log which peer had the table and what to do, and the manual says to empty the gateways' cache directories.

**Tests.** `TestReinstallationOfTheFirstNodesAtEachStep` requires this refusal.

**Cost and limits.** The operator must empty that directory and format again. No data exists at that point.
