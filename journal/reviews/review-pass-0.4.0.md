# Review of the exact pass, of `diff` and of `du`

An independent model tested [the exact pass](../decisions/tools/exact-pass.md), the fix of [W4](../bugs/tools/W4.md), the relative keys of `diff`, and the search for a local cluster, from the code and the manual.

## What held

A checker ran `ls --scope` in a loop on local clusters of real processes. Six clients renamed objects without a pause, and six put and deleted a few keys at random, through random nodes.
For each exact pass it intersected the intervals in which each key can have had its listed ETag or been absent. Some passes were stalled for up to 6 s. **No exact pass contradicted its history, and no pass failed.**

| cluster | faults | other writes a second | exact passes |
| --- | --- | --- | --- |
| 3 groups at 3+1, half through a proxy | kills and pauses, one at a time | 1,500 | 340 of 340 |
| 12+4, half through a proxy | the same | 400 | 300 of 300 |
| 2 groups, half through a proxy | 4 nodes added and 4 removed | 800 | 267 of 274 |
| 3+1 | each node in turn catches up on 60,000 keys | 200 | 1,045 of 1,045 |
| 3+1 | imports into other buckets | 300 | 750 of 750 |
| the first two shapes and 3+1, built with limits of 3 quorum reads, 300 names, 128 changes and 3,000 entries | kills, pauses and suspensions | 200 to 1,000 | 1,292 of 1,297 |

- Manifests of 0.3.2 in all four formats give the same differences, and its checkpoint resumes. Its `ls`, `du` and proxy work with the new nodes, and a pass through that proxy is exact. On its nodes, a pass succeeds and is not exact. Its `diff` refuses a new scope record as `NEW`.
- pyarrow and DuckDB read a Parquet manifest with changes. A copy that pyarrow saved gets a warning.
- A key for one prefix gets an exact pass there, and 403 for a wider one. By reading, every name in a reply is checked against the authorized range. The clocks in a cursor show how busy a group is, as those of a block's proof already did.
- `ls`, `du` and `splits` find a local cluster, with TLS too. `du` prints no total if a bucket is refused.

## What was found

| finding | fix | test |
| --- | --- | --- |
| [An exact pass could lack an object whose deletion had begun.](../bugs/listing/watch-hidden-object.md) | See there. | |
| `diff` could not read a Parquet manifest with changes and no rows, as of an empty prefix that is written during the pass. | A byte that marks the format precedes the scope document. | `TestManifestWithoutRowsKeepsItsChanges` |
| One pause or one batch delete made every pass inexact for 15 s. | Below. | `TestWatchSurvivesABurstOnItsHolderAndItsStandby`, `TestWatchedFeedSuspendsASustainedImport` |
| `diff --prefix s3://b/p/`, or a prefix outside `NEW`, found no keys and exited with 0. | Refused. | `TestDiffRefusesAPrefixThatNewCannotContain` |
| `ls --scope m > m` replaced the manifest with its record, and exited with 0. | Refused. | `TestScopeFlagDoesNotReplaceTheRedirectedManifest` |
| After `mv current previous` without the scope file, `diff` silently lacked the changes that it had reported the night before, so it never reported the deletion of a key that was created during the pass. | Only a warning, and the manual's step. A fix needs the changes in the rows. | `TestDiffWarnsIfOldWasRenamedWithoutItsScopeRecord` |

### Bursts

A feed measured the write rate over 250 ms, and suspended a range for 15 s after one such window above 10,000 a second. Eight batch deletes were enough. So was a holder that resumed from a pause of 3 s at 1,300 writes a second, because it read its backlog within one window.
A standby gets no queries, so it took the watched bucket for unused, and suspended it above 4,000.

A suspension costs a block a walk, but ends a watch. A watched feed now counts the writes beyond the rate in a leaky bucket, and suspends at 50,000, half of what it keeps. The count does not drain during a suspension, so a long import gets that allowance once.
A longer window would also have delayed the suspension for feeds without watches, whose behavior is unchanged.

| exact passes, one run each | before | after |
| --- | --- | --- |
| 3+1; batch deletes of 8,000 and 40,000 keys | 157 of 187 | 544 of 544 |
| 3+1 at 2,000 writes a second; each node paused for 3 s | 270 of 280 | 341 of 341 |
| 3 groups at 4,000 offered; pauses and kills (separate runs, in another order) | 319 of 361 | 621 of 621 |

Under sustained deletes of up to about 25,000 keys a second the range is still suspended: 251 of 286 passes were exact. The cost of the allowance to other listers during such an import was not measured.

## Changed tests

- The known-bug test of W5 became a test that a pass over pages says that it is not exact. Tests on a cluster require both names. Together they are stricter.
- The known-bug test of W4 ran `diff --times`, and its replacement runs `diff --changed`. That is narrower, as the fix is: the printed report still omits a key that changed back within a second. For the list, it checks both sides of the 30 s bound in every format.
- `TestDiffReportsDeletionsInsideTheRecordedScope` keeps its whole keys with `--prefix=`, and adds the relative ones. It is as strict.

## Still open

- A pass that overlaps a move is not exact, and is not read again ([changed since](../decisions/tools/watch-failover.md)).
- By reading: with a filter by size or time, an undecided key is absent if its object was selected at the final instant, and was both written and replaced by an unselected one within the last two calls.
