# T11: tests that were changed after the record of cold starts broke them (also V4)

**Found by** a model that read the history of the tests. None of these changes hid a bug, so the product is unchanged. Each was checked by running the test against a broken variant.

| test | change | finding |
| --- | --- | --- |
| `TestOldCopyDoesNotReviveAbortedSelfCopy` | 07da1bc replaced the restart of all nodes. | Both schedules run by now. Together they catch the variant in 10 of 10 runs. The restart of all nodes alone catches it in none, even with further restarts, so the replacement was needed. |
| The cluster of `internal/listing` | 72bd413 gave each node its own layout. | The old fixture was wrong: real nodes share no table in memory. No assertion changed. `TestPassAfterRecoveryOfHomeSetIsFresh`, which had failed, passed 30 of 30 runs. |
| Three tests that caught their variants by chance | 7a0f8b1 added an assertion or a case to each. | Stricter. They catch them in 20 of 20, 20 of 20 and 10 of 10 runs. |
| `TestBallotOfRelease020BindsItsVersion` | ff00a8b dropped table exchanges until the ballot was stored. | See below. |

## The ballot of 0.2.0

The first schedule stored an accepted ballot one second after the nodes had started. They have decided that slot for their cold start by then, and consensus never accepts another value in a decided slot. So that schedule was wrong.

Its replacement was narrower than an upgrade, though: the nodes never restarted with the ballot, and the command raced with the cold start, so no run was sure to test either.
`TestBallotOfRelease020OutlastsTheUpgrade` stores the ballot, restarts all nodes and drops no message afterwards. It sends the command at once, and in a second run after the cold start.
With a proposer that ignores accepted ballots, both tests fail in 10 of 10 runs. Without that edit, both passed 20 of 20.
