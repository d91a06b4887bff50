# `sync --delete --exclude logs` deleted `logs/a/b`

Found by an independent model. The sync used the patterns of `ls`, which match a whole key or its last segment. `--exclude logs` and `--exclude 'logs/*'` protected nothing deeper,
`--exclude logs/` protected no `x/logs/a`, and `--include logs` silently copied nothing under it. Users of rsync and the AWS CLI expect otherwise, and a wrong guess deletes.

| Option | Verdict |
| --- | --- |
| State it in the manual | The first fix. A note does not stop the delete. |
| Change the patterns of `ls` | They are released, and scope records store them. |
| Let `*` span slashes, as the AWS CLI does | It leaves `logs` open, and `*` would differ from that of `ls`. |
| A pattern that matches a directory covers its contents, as in rsync and `.gitignore` | Chosen, for both flags, so that they stay complements. |

Each pattern becomes two patterns of `ls`: itself, and `P/**` or `**/P/**` for the name's directory. That result is cached for consecutive names, and also keeps a walk out of an excluded directory.
`logs/*` starts at the top, as in the AWS CLI and `.gitignore`; rsync would also match `x/logs/a`.

Both tools write "only these" as `--exclude '*'` with an `--include`. Here the exclusion wins, so that command copied nothing and exited with 0, as did its `--check`.
Ordered rules cannot serve both, because the first match wins in rsync and the last in the AWS CLI. It is refused, and other patterns that select nothing give a warning.

Tests: `TestPatternCoversTheDirectoriesThatItMatches`, `TestExcludedDirectoryIsNeitherCopiedNorDeleted`, `TestPatternsThatSelectNothingAreReported`.
