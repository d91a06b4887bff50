# leads-1b: a failed lookup at the start lasts for the life of the process

**Found by** an independent model that read the fix of [leads-1](../restore/leads-1.md), as a lead.

**Symptom.** A node whose own host did not resolve at its start was refused as a copy in any later one-way partition that made it reconnect. That is an outage of the node, and no loss.

**Cause.** `Serve` checked only once whether the node listens at its address.

**Fix.** It repeats the check every 2 s until it succeeds.

**Test.** `TestCallerIsAcceptedOnceItsOwnHostResolves` fails without the fix. It was not tried on real processes.

**Cost.** A node whose address has its own port, but is translated by NAT, looks up its host every 2 s.
