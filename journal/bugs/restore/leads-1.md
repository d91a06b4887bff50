# leads-1: a restored copy joins the original cluster

Found by an independent model that followed other testers' leads.

**Symptom.** A backup of a grown cluster was restored onto other hosts, and its bucket emptied. The running original lost 94 to 110 of 200 objects.

**Cause.** The copy has the cluster secret, a table that precedes the original's, and in that table the addresses of the original's added nodes. It dialed those, and nothing told it from the real nodes with the same indexes.

**Fix.** The RPC certificate has the node's address and a random id of its process. At the first call of each process, the callee dials the address that it has for that index, and requires the same id there. If that dial fails, the call must come from an IP address of that host. The cluster file's entry also [wins over the table's](../node-identity/growth-4.md).

**Rejected and failed tries.** A prototype compared the host strings. That would partition a cluster in which a host changes from an address to a name in a rolling restart. The first fix dialed back only if the declared addresses differed, so a copy with an unchanged cluster file still joined the original. The source address alone would refuse a node behind NAT, and accept a copy on the original's machine.

**Tests.** `TestCallerWithAnotherAddress`, and `TestCopyWithTheOriginalHostNamesIsRefused`, which fails with the first fix, as does the script `leads/1`. That script and the finder's held in 3 of 3 runs.

**Cost and limits.** Half a TLS handshake for each pair of processes. A node with a new host is refused by every node that runs with the old file, or whose resolver has the old IP address. A node that cannot be dialed, and calls from another address than its host's, is refused.

## A copy behind the IP address of a stopped node

**Symptom.** With a route that gave every call the stopped node's source address, the copy's 50 DELETEs removed all 50 objects of the original.

**Cause.** Any failure of the dial counted as a one-way partition. For a caller without an entry at the callee, not even the source address was checked.

**Fix.** A node binds its port before it calls. So a dial that is refused shows that the caller is not at that address. A node also says in its TLS server name if its listener is not at the address that it declares, and is then accepted only if the dial finds it.

**Rejected try.** Refusing every caller that cannot be dialed would also end the last case, but any one-way partition would then become a total one at the next restart.

**Tests.** `TestCopyOfAStoppedNodeIsRefused`; the script `leads/1`, which now has that route, showed the loss before the fix and held in 3 of 3 runs. `TestCallerThatCannotBeDialedIsAcceptedFromItsHost` had modelled a partition by a closed port, which is exactly the copy's case. It now uses a port that never answers.

**Cost and limits.** A node is refused at its first call if a firewall answers the dial with a reset or "port unreachable", or if it is behind NAT and cannot be dialed.
A copy is still accepted if it has the original's address in a network of its own, calls from the original's IP address or is unknown to the callee, and the dial to the stopped original gets no answer. It then sends the same packets as the original in a one-way partition: `TestKnownBugCopyOfAStoppedNodeIsAccepted`.
