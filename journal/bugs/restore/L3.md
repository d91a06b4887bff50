# L3: wrong clocks let the earlier of two recoveries win (open)

Found by reading, in the [review of cold starts](../../decisions/restore/cold-starts.md).

**Symptom.** Two recoveries each gave up the other's nodes. With all clocks of the second an hour behind, its nodes went out of service at the first contact, and 8 of 8 of its keys got 404. They keep their data.

**Why it cannot be fixed.** No message or disk passes between the two sides before they meet. A run in which B recovers after A under slow clocks, and one in which B recovers an hour earlier under right clocks, leave the same tables. The winners must differ. A single wrong clock is outvoted by the set's median, and the command's signature ties that to within 30 minutes of the operator's clock.

**Rejected try.** Stopping both sides would let forgotten nodes stop a working cluster.

**Test.** `TestKnownBugWrongClocksLetTheEarlierRecoveryWin`.
