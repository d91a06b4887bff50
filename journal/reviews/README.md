# Reviews

| entry | subject |
| --- | --- |
| [simulation-runs](simulation-runs.md) | The long runs of the simulation and of `verify` for 0.2.0, and every failure. |
| [final-check](final-check.md) | Two checks of the promises of 0.1.0. |
| [final-check-0.3.2](final-check-0.3.2.md) | The last history check, scenarios, upgrades and scripts, and what they did not show. |
| [listing-review](listing-review.md) | Review of the listing packages of 0.1.0. |
| [reference-review](reference-review.md) | Review against S3's reference and Pebble's source. |
| [promises-0.2](promises-0.2.md) | An independent check of the promises of 0.2.0, and of the upgrade. |
| [review-writes](review-writes.md) | Review of the write path, the disk, healing and changed fault tests. |
| [review-listing-and-moves](review-listing-and-moves.md) | Review of moves, barriers, the proxy and key permissions. |
| [review-handoffs](review-handoffs.md) | Slow, full and hung drives during a move. |
| [review-table-histories](review-table-histories.md) | Restored nodes, late first starts and abandoned recoveries. |
| [review-payload-repair](review-payload-repair.md) | Review of the salvage of payloads and of failed reads. |
| [review-journal](review-journal.md) | Review of the journal, the space for repairs and the migration. |
| [review-self-copy](review-self-copy.md) | Review of promises and reproposals, and of changed fault tests. |
| [promises-moves-and-repair](promises-moves-and-repair.md) | The promises about moves and repair, checked from outside under combined faults. |
| [review-limits](review-limits.md) | Review of a request's silence, transfers, memory limits and `diff`. |
| [review-pass-0.4.0](review-pass-0.4.0.md) | Review of the exact pass, `diff` and `du`. |
| [review-surface-0.4.0](review-surface-0.4.0.md) | Review of CORS, bucket settings, S3's responses and the token lifetime. |
| [review-racks-0.4.0](review-racks-0.4.0.md) | Review of racks, plan sizes and the late status. |
| [review-tickets-0.4.0](review-tickets-0.4.0.md) | Review of tickets and of the idle history: a collapse under overload, and five smaller faults. |
| [review-state-0.4.0](review-state-0.4.0.md) | Review of the state directory, `cluster create` and permanent names. |
| [review-conditional-0.4.0](review-conditional-0.4.0.md) | Review of conditional writes, and why they wait 750 ms for an unconditional one. |
| [review-sync-0.4.0](review-sync-0.4.0.md) | Review of `shardwalk sync`. |
| [review-restore-0.4.0](review-restore-0.4.0.md) | The restore procedure and both runbooks with each step left out, and attempts to break the command. |
| [review-space-0.4.0](review-space-0.4.0.md) | Review of full disks, the format versions and CI. |
| [review-python-0.4.0](review-python-0.4.0.md) | Review of the Python package and the example jobs. |
| [review-scripts-0.4.0](review-scripts-0.4.0.md) | Every reproduction script and `verify` scenario on the first features of 0.4.0. |
| [review-versioning-0.4.0](review-versioning-0.4.0.md) | Review of versioning and `undelete`. |
| [review-lifecycle-0.4.0](review-lifecycle-0.4.0.md) | Review of lifecycle rules and expiry. |
| [review-listing-0.4.0](review-listing-0.4.0.md) | Review of skipped prefixes, digests and shared XML. |
| [review-background-0.4.0](review-background-0.4.0.md) | Review of background work, handoffs and the status page. |
| [review-grid-0.4.0](review-grid-0.4.0.md) | Review of the grid. |
| [review-testers-0.4.0](review-testers-0.4.0.md) | Review of the reviews' fixes and changed tests. |
| [review-ranges-0.4.0](review-ranges-0.4.0.md) | Review of ranges, downloads and inline objects. |
| [review-changed-tests](review-changed-tests.md) | Review of the tests that changed after e9d423d |
| [review-loosened-tests-0.4.0](review-loosened-tests-0.4.0.md) | Review of the loosened and unreliable tests, three rare 503s, and hidden markers. |
| [review-final-listing-and-sync-0.4.0](review-final-listing-and-sync-0.4.0.md) | Review of the last changes to listings, disks and sync, and of their tests. |
| [release-checks-0.4.0](release-checks-0.4.0.md) | Scripts, `verify` scenarios and long simulation for 0.4.0. |
| [promises-0.4.0](promises-0.4.0.md) | The promises of 0.4.0, checked in the histories of real clusters under faults. |
| [upgrades-0.4.0](upgrades-0.4.0.md) | Upgrades from every release, the packages, and the commands of the README. |
| [review-final-overload-0.4.0](review-final-overload-0.4.0.md) | Review of admission, background work and the last changed tests: small PUTs over TLS bypassed the limiter. |
| [fixes-after-0.4.0](fixes-after-0.4.0.md) | Thirteen testers of 0.4.0 and of its first fixes, and a run of all scripts. |
| [speed-work-0.5.0](speed-work-0.5.0.md) | The page loop, the direct barrier, the bulk catch-up and the rebuild in runs. |
