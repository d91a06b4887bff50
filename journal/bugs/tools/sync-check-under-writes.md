# `sync --check` misjudged the keys that were written during it

Found by a model, by reading the code beside the workload. The earlier benchmark of 200 jobs checked only that each was exact.

The changes of an exact pass arrive after the join has passed their keys, so each needed a HEAD at the destination. A check sent only 1,000. It reported every further written key as `different`, even an overwrite
with the same content, and omitted every deleted one. At 3,000 writes a second that limit is reached in under a second. `unchanged` also counted a key twice, or although it was copied.
A run that writes was correct, but with `--delete` it sent a HEAD for each key that was created and deleted meanwhile.

| Option | Verdict |
| --- | --- |
| No limit | 100 checks of 100 s would send 15 million HEADs. |
| List the destination again | Half as much work again, for every run under writes. |
| Spool a fingerprint of each destination key, as `diff` does | 0.7 GB more for 40 million keys, also in an idle bucket. |
| A Bloom filter of the destination's names | Its memory grows with the keys, and it knows no ETag. |
| Derive the destination's entry from the plan and the source's listed entry | Chosen. A name with a task has the entry there. One without was equal in both listings, or in neither. The source's blocks are already spooled for a lost watch, and only those with a change are decoded. |

`scripts/measure_jobs.py` now checks each answer. On 600,000 objects under 2,000 writes a second, with both builds at once, all 3 checks of the old build were wrong, one in 3,297 keys, and all 3 of the new build correct.

The spool used to take up to 2 GiB without regard to the free space, so 8 jobs could fill a small disk. It now yields from 4 MiB on. Without it, a check has the old limit.

Tests: `TestKeysThatAreWrittenDuringAListingAreJudgedByTheirFinalState` has every combination of states, and `TestWrittenKeyThatTheDestinationLacksNeedsNoLookUp` counts the requests.
