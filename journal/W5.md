# W5: `diff` can miss a moved object under both names (no fix is possible)

Found by a model that reviewed the listing tools.

An object is copied to a key that a pass has already passed, and deleted under a key that it has not reached. `diff` reports the old name as deleted, and the new one only in the next comparison.
`TestKnownBugDiffMissesAMovedObjectUnderBothNames` shows it.

Each line of that report is true, and G3 allows both omissions. A job that deletes by it has no copy of the object until its next run.

- S3 has no rename. The pages are the same as in a run in which the old key is only deleted, so no reader of one pass can tell the two apart.
- A second pass before each deletion would not do: the object can move again during it.
- Only a snapshot of the bucket would. That is another guarantee than the brief's, and other stores do not give it.

The manual says not to delete an only backup by these lists, and the project ships no job that does.
