# Three wrong deletes of `sync --delete`

Found by an independent model, by reading the code. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `a/data` was renamed to `a`, and the backup had the excluded file `a/x.tmp`. The run deleted `a/data` and then failed to publish `a`, as would every later run. The backup had neither name. | Entries in the way of a copy were deleted without a check that all of them could be. | The destination is listed once more, only if a copy is blocked. If an entry in the way is to remain, nothing is deleted. Names are folded for this only on a file system that folds them. | `TestNothingIsDeletedForACopyWhoseNameCannotBeFreed` |
| The source was replaced (`mv data old; mv new data; rm -r old`) during a run, which deleted files that the source had and exited with 0. A destination that was rotated away received the run's overwrites and deletes. | Every lookup starts from the descriptor that the run opened first. | The path must still name that directory when an absence is reported, before each batch of renames, and before each delete. | `TestReplacedSourceDirectoryCausesNoDelete`, `TestReplacedDestinationDirectoryFailsTheRun` |
| With a wrong source, `--max-delete 50%` deleted all 10 objects of the destination, although `--dry-run` refused. | The percentage was of the last listing, which included the run's own 20 copies. | It is of the first listing. A later run still counts those copies, so only a count limits a repeated mistake. | `TestCopiesDoNotRaiseTheDeleteLimit` |
