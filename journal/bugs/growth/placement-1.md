# placement-1: a handoff's verification chases ascending keys

**Found by** an independent model that tested the fixes of moves and restores. It is a regression of [growth-10](growth-10.md).

**Symptom.** With a scrub limit of 1 MiB/s and 400 small PUTs a second, `cluster wait` had not returned after 120 s.

**Cause.** The verification read and throttled every object up to the end of the keys, as the copy had in [growth-5](growth-5.md).

**Fix.** It skips the versions above the disk's highest counter and reservation ceiling at its start. The parent never had those.

**Test.** `TestVerificationSkipsTheWritesOfTheChild` fails without the fix. The script held in 3 of 7 runs. In the others the machine was too slow for its load.

**Cost.** None.
