# core-5: three regressions of the first upload decisions

Also core-6 and core-7. The first fix of [suspects-2](suspects-2.md) caused them, and no release had it.

**Found by** an independent model that tested the core.

| id | symptom | cause |
| --- | --- | --- |
| core-5 | A gateway was killed before its completion committed, and the key was deleted or copied onto itself. The repeat got 404 and destroyed the upload. | Any version above the decided one counted as the object or its successor. |
| core-6 | A PUT that had timed out replaced a completion that was repeated and acknowledged afterwards. | The repeat committed under the old decided counter, below the PUT's. |
| core-7 | In one race of ten, an abort and a completion both got 404. | The completion carried out the abort's decision, and the abort then found no upload. |

**Fix.** A gateway cannot tell from the key whether a replaced version had been committed. So each disk now stores a completion marker in the step in which it accepts a multipart object.
That also replaces a hook before each purge, which recorded uncommitted counters and could fail. A repeat always commits under a counter of its own, and a loser waits 2 s before it acts for the winner.

**Tests.** `TestUploadTakesEffectOnceAcrossACrash` now also writes, deletes or copies the key when the upload has not taken effect. `TestAbandonedPutStaysBelowARepeatedCompletion` and
`TestAbortSucceedsIfACompletionLearnsOfItFirst` cover the other two.

The finder's three scripts held in 3 of 3 runs.

A checked history with purges every 2 s then had one upload whose two concurrent completions both got 404. The probable cause is a commit that some disks had accepted and others refused. A completion that has won
a slot now gets 503 instead, because it may have counted (`TestCompletionThatMayHaveCountedIsNotRefused`).

**Cost.** One more record and tombstone for each completion.

**Second fix.** One case still had no valid order: the commit reached one disk, a copy onto itself skipped it, and the repeat saw that disk's marker. It got 404 while the key had its old content.
A rewrite's header now has the counter of the write that stored its content. One below the decided counter proves that the completion failed, and the repeat commits.
`TestCompletionThatASelfCopySkippedIsRepeated` fails without that. The three scripts, and `--delete`, held in 3 of 3 runs.

**Why a 404 after a PUT or DELETE stays.** In one run the commit reaches disks 0, 1 and 2 of four, and a client reads the object. In another it reaches only 0 and 1. Then the key is overwritten, and disk 2 goes down.
The repeat sees the same in both, and must not commit in the first. Its answer is right for the second too: the completion took effect just before the overwrite. Until that repeat, an abort or the expiry, the upload is still listed.
