# leads-1: a restored copy joins the original cluster

Found by an independent model that followed other testers' leads.

**Symptom.** A backup of a grown cluster was restored onto other hosts, and its bucket emptied. The running original lost 94 to 110 of 200 objects.

**Cause.** The copy has the cluster secret, a table that precedes the original's, and in that table the addresses of the original's added nodes. It dialed those, and nothing told it from the real nodes with the same indexes.

**Fix.** The RPC certificate declares the node's address. If a callee has another one for that index, it dials its own, and accepts the caller only if the process there declares the same. The cluster file's entry also [wins over the table's](growth-4.md).

**Rejected and failed tries.** A prototype compared the host strings. That would partition a cluster in which a host changes from an address to a name in a rolling restart, and it misses a copy on other ports of the same machines.

**Tests.** `TestCallerWithAnotherAddress`. The script held in 3 of 3 runs, and in 3 of 3 with a cluster file from before the growth.

**Cost and limits.** A node with a new host is refused by every node that runs with the old file. A copy that keeps the original's host names is not recognized, nor is one on the same host while the original node is down.
