# Where a write's access key is checked

**Problem.** A write committed long after its key's revocation if it waited after its body ([access-10](../../bugs/access/access-10.md)).

| option | result |
| --- | --- |
| Check in `confirmClient` | Misses removals of versions, bucket records, decisions of uploads and repeated commits, which confirm no client. |
| **A hook in the request's context, which the register calls before each commit** | Chosen. Every write passes there. A refusal leaves what a crash would, so no protocol gains a state. |
| Also send those commits without the batch delay | Not built. That delay gains 1.7 times at saturation ([transport](transport.md)). |
| A deadline in the commit, which the disks check | Not built. It needs each disk's clock, and a commit that one disk accepted in time would still appear later, when a reader repairs it (access-10b). |
| That deadline in each disk's monotonic clock, taken from its reply to the prepare | Not built. It trusts no wall clock, but a disk outside that quorum has given no reading, and access-10b remains. |
| Let a revocation fence the key and [settle](../writes/enabling-and-failed-writes.md) every set | Not built. It alone would end access-10b, but takes 8 s with an absent disk, retires that disk, and fails while another catches up. A revocation must work in any state. |

Reproposals and markers are exempt, because other requests wait for them and they change nothing. Requests that share a proposal for a bucket get 503, not the proposer's 403.
The refusal is 403 only before the request's first commit. After it, the answer is 503, which says that the write may have been applied.

**Wrong guess.** The batch delay was expected to show in the finder's script. It did not in 27 rounds of 32 writers.
