# A catch-up that lost its sources scanned from the first key again (part of K31)

**Found by** a model's review of 0.4.0, by reading. A rolling restart during a long scan could keep a new drive from ever voting.

**Cause.** An attempt needs `Q` sources that stay in one start, and the position belonged to the attempt.

**Fix.** The next attempt continues at the same key if the boot number, the floor, the orphan marks and the last recovery are the same. Each page is correct by itself, so it now checks for each that
more than `P` of its sources are intact. The disk gets a cursor only into the logs of sources that answered every page.

**Tests.** `TestScanOfACatchUpContinuesAfterItsSourcesRestart` fails without the fix. `TestScanOfACatchUpContinuesOnlyUnderTheSameRules` has the conditions.

**Cost.** None. A restart of the disk itself still begins the scan again.
