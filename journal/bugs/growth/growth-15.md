# growth-15: a throttled copy restarts forever when a page outlasts the change log

**Found by** an independent model that tested growth.

**Symptom.** With 512 KiB/s for the move and 300 overwrites of 16 KiB a second, the progress stayed at exactly one page.

**Cause.** The copy read the log only between pages, and one page took 16 s. The source had trimmed its log by then, so the scan began again.

**Fix.** A page is copied in batches that double from 8 writes, and ends after 1 s. The fix of [growth-5](growth-5.md) copies overwritten keys without the throttle.

**Rejected.** Following the log while a page waits for the throttle. A copy stores records whatever their versions, so the page's older ones would replace the changes.

**Test.** `TestThrottledCopyOutlastsTheChangeLog` fails without the two fixes. The script held in 5 of 6 runs; in the other the machine was too slow for its load.

**Cost.** Up to six syncs for a page instead of one. One object that takes longer than the log lasts still restarts the comparison, but is not copied again.
