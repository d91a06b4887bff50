# drives-2: a rolling restart still failed slow uploads

Found by an independent model that tested the fixes for storage.

**How it showed.** 3 or 4 of 10 PUTs at 128 KiB/s got 503 while three nodes restarted in turn.

**Cause.** The fix of [objects-4](objects-4.md) looked for dropped disks only before each stripe, when the failure of the last one was not known yet. One more stripe went to the old segment, many seconds later.

**Fix.** The upload also looks after each read of its body. It passes the bytes of the incomplete stripe to the next segment.

**Tests.** `TestSlowUploadOutlastsAFaultInEachStripe` fails without the fix.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** Up to one stripe is held outside the budget during that re-encode.
