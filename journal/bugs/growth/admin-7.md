# admin-7: a new plan counts the copies that it replaces as used space

**Found by** an independent model that tested the operator's tools.

**Symptom.** A node died at three quarters of its removal. A second `cluster remove` was refused: the target "would receive 231 MiB, and has room for 104 MiB".

**Cause.** The planner compared its copies with the free space, although the new table makes the nodes delete the unfinished ones.

**Fix.** Each node reports the size of those copies, and the planner counts it as free. Shard files of a copy within one node do not count, because they may be hard links.

**Test.** `TestPlanCountsReplacedCopiesAsFreeSpace` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None. The new copy still starts from nothing.
