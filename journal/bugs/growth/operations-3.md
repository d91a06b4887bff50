# operations-3: a full cluster accepted a plan that moved nothing

**Found by** an independent model that tested the operator's tools.

**Symptom.** `cluster add` of fewer nodes than a set to a full cluster succeeded, moved nothing, and blamed "too many small sets". Every PUT kept getting 507.

**Cause.** Each even candidate needed a rewrite on the full drives and was rejected. At a high tolerance the present placement passed, and the planner dropped the error.

**Fix.** The planner keeps the rejected candidate that uses the most nodes. If that beats the best plan, and the best plan moves nothing, the change is refused with the existing alternatives.
A plan that does move data, or belongs to a removal, is still accepted, and names the file system that lacks space (`space_shortage` in its JSON).

**Tests.** `TestGrowthWithoutSpaceForARewriteNamesThatCause` failed before the fix. The script showed the bug in 3 of 3 runs before, and held in 3 of 3 afterwards.

**What remains.** The 5% that must stay free come on top of the disks' own reserve. That is unchanged.
