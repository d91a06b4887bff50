# leads-2: after a future date is corrected, every write is refused

Also discards-4.

**Found by** two independent models, which tested leads from reading the code and the discards of disks.

**Symptom.** All clocks were a year ahead for 25 hours, and one PUT failed meanwhile. After the correction every write got 503, and after a restart no node became ready.

**Cause.** Disks fold old orphan marks into one bound, and refuse the write ids at or below it. A gateway took the time in an id from its wall clock alone.

**Fix.** Each reservation's reply has the bound, and a gateway keeps its ids at least 23 hours above the highest that it has seen.
A refused prepare has no such reply, so its retry fetches the bound first. A round now also reports that refusal if an offline disk has failed before it.
A reproposal takes its id in the same way. A cluster that is stuck needs only the new program.

**Rejected.**

- Lowering the bound, or changing an id after its commit was sent: an aborted write could commit, or one request under two versions (I2).
- The highest counter as a clock: it is unknown after a restart, and one fast clock would keep every mark from expiring.

**Tests.** `TestSlowClockWritesAboveTheExpiredWriteID` and `TestWritesContinueAfterAFutureDateIsCorrected` fail without the fix. Both scripts held in 3 of 3 runs.

**Cost.** One more field in each reservation's reply. The marks of writes that fail before the wrong date stay until that date.
