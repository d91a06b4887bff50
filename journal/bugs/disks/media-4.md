# media-4: damage behind a running scrub started no other

**Found by** an independent model that tested storage, by reading. The test confirmed it; it was not run on real processes.

**Symptom.** Reads found many corrupt shards among the keys that a running scrub had passed. Those that no read had found stayed corrupt after its end, although a backlog of damage starts a scrub at any other time.

**Cause.** Any running scrub counted as the one for the backlog.

**Fix.** If the damaged key is before the scrub's position, the disk [requests](media-3.md) another.

**Rejected.** Requesting one for any find would follow nearly every scrub that a backlog has started with a second, because the rest of the backlog is checked while it runs.

**Test.** `TestDamageBehindARunningScrubRequestsAnother` fails without the fix, and checks that damage ahead of the scrub requests none.
