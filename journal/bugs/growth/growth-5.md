# growth-5: a move never finishes beside an ingest of ascending keys

**Found by** an independent model that tested growth.

**Symptom.** With 4 MiB/s for the move and 400 small PUTs a second, the progress stayed below 60%.

**Cause.** A copy applied logged changes only behind its scan. New keys were always ahead, so the throttled scan had to copy them, and never reached the end.

**Fix.** A copy applies every logged change. The scan still compares those records, but the throttle does not count the ones that are newer than the copy's start.

**Test.** `TestCopyOvertakesAnIngestOfAscendingKeys` fails without the fix. The script held in 3 of 3 runs.

**Cost.** All that clients write during a move is copied without a limit, also a key that is overwritten before the scan reaches it.

**Recheck for 0.3.2.** The script is inconclusive below 320 PUTs a second, which it often misses on an overloaded machine. The move finished in those runs too; three had 206 to 303 PUTs a second, where the bug needs over 128.
With less load the unchanged script held in 3 of 3 runs. With 64 writers, the build from before the fix had copied 67% after 90 s.
