# rejoins-1: a node behind a rejecting firewall is refused as a copy (open)

Found by an independent model that tested the fix of [leads-1](../restore/leads-1.md), whose cost it is.

**Symptom.** A firewall answers connections to one node's RPC port with "port unreachable". After that node or its peers restart, it answers 503, although it can reach every disk. A gateway stays ready meanwhile.

**Cause.** A refused dial counts as the proof that the caller is not at its address.

**Evidence that was considered.** None of it was built.

| evidence | why it is not used |
| --- | --- |
| The callee has verified that process | It is used already, and is why the fault needs a restart. A restarted caller is a new process, and a restarted callee has forgotten it. |
| Another node vouches for the process | No node can dial a caller that has restarted behind the firewall. It would help only while its peers restart one at a time, and needs a new call between nodes that are still checking each other. There was no time to test that. |
| The callee saves the verified processes | The same half of the cases, and a restored backup would bring that file along. |
| The caller has the node's newest boot or table | So has a copy that was taken after the original stopped. A gateway has no boot. |
| The refusal is an ICMP message, not a reset | A stopped original behind such a firewall gives the same answer, so the loss of leads-1 would return there. |
| The same process answers at the node's S3 port | So does a copy in a container on the stopped original's machine, which has that host name and publishes only its S3 port. By reading, that is refused today. |

A caller that restarts behind the firewall sends the same packets as a copy that calls from the address of a stopped original. That copy deleted 50 of 50 objects, so the refusal stays.

**Tests.** The script `rejoins/1` is expected to fail. `TestRefusalOfACallerEndsOnceItCanBeDialed` shows that the refusal ends with the fault, without a restart.

**How to avoid it.** Let the firewall accept connections to the RPC ports from all nodes.
