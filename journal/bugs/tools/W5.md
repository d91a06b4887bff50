# W5: `diff` could miss a moved object under both names

Found by a model that reviewed the listing tools.

## How it showed

An object is copied to a key that a pass has already passed, and deleted under a key that it has not reached. `diff` reported the old name as deleted, and the new one only in the next comparison.
Each line of that report is true, and G3 allows both omissions. But a job that deletes by it has no copy of the object until its next run.

## Cause

A pass is no snapshot. This entry first said that no fix is possible: the pages are the same as in a run in which the old key is only deleted, and the object can move again during a second pass.
That holds for pages. It overlooked the change feeds, which name every key that is written during a pass.

## Fix

Over the block API, a pass [ends at one instant](../../decisions/tools/exact-pass.md), and `diff` applies the keys that changed. Over pages the limit remains, and the scope record and `diff` say that the pass is not exact.

## Tests

`TestDiffReportsAnObjectThatIsRenamedDuringItsPassUnderBothNames`, `TestManifestCountsAsOfTheEndOfItsPassOnEitherSide`, `TestExactPassesMatchOneInstantOfTheHistory`, and for pages `TestPassOverPagesSaysThatItIsNotExact`.
