# reports-1: the slow read error of a small object outlasts its fault

The rest of [media-1](media-1.md).

**Found by** an independent model that tried to break the fixes of damage reports.

**Symptom.** One node was down, and a sector of another's payload log failed slowly for 50 s. A GET of the 200 KB object still failed more than 30 s after the fault.

**Cause.** A reader's report shortens the rest of a slow sector. Readers reported the read errors of shard files, but not those of the payload log.

**Fix.** A client's read reports them too. A rebuild does not, so it keeps the long delay.

**Tests.** `TestInlineReadSucceedsSoonAfterASlowFaultHasPassed` fails without the fix. The script showed the bug in 1 of 1 runs before, and held in 3 of 3.

**Cost.** That of media-1, now also for small objects.
