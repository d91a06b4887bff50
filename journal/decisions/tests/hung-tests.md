# Tests that can hang

## The problem

One CI run ended at the 60-minute timeout of `go test`. Its log and part of its code were lost, so the test is unknown.

## A loop without a delay in sync

An outage cancels the context of a sync, with a cause that wraps the store's retryable error. `Retrier.Do` took that cause for the result of its own attempt, and repeated it. Its delay ends with the context, so
it spun until its own retry timeout had passed. That costs a minute of CPU time in the product, and never ends in a `synctest` bubble, whose clock stands still meanwhile.

In `TestOutageEndsTheRunEarly` all workers begin at one instant, and 978 runs passed. After the change that lets unavailable keys fail alone, they begin at different times, and all 6 processes that repeated the test hung within their first few runs.
The lost code may have had such a change. That is a guess: nothing shows that this was its hang.

`Do` now returns once its context has ended. `TestOutageOfAnotherOperationIsNotRetried` checks that on the real clock.

## What else was examined

| suspect | result |
| --- | --- |
| Frozen file systems | They are in private mount namespaces, a separate process thaws them after 300 s, and the product calls `syncfs`, not `sync`, on Linux. 72 runs of three such tests passed, 5 at a time. |
| The quick tests of each package outside `testkit` and `verify` | 9,462 runs of a package had no hang, and one failure: a test of the change feed expected no repetition of a key that a read had resolved, which the protocol allows. |
| Unbounded receives in the tests on real sockets and processes | None was found whose sender can stop. |
| Test binaries as children: mount namespaces and broken variants | They had no timeout, so a hang there would show only as a parent that waits. `subprocess.NewCommand` sends SIGQUIT before the parent's deadline, and bounds the wait for pipes. |

The slow tests in bubbles were not repeated, and only the simulation has a watchdog for a stopped clock.

## Two tests that depended on timing

- `TestDisksWithoutTheirLogsFormNoQuorum` failed whenever a heartbeat fell between its PUTs and its kill. That wrote the shards to the payload log, and the recovery rightly found the objects intact. It now deletes those files too.
- `TestFailedConditionalWriteDoesNotReplaceTheWinner` caught its broken variant in 27 of 100 runs. Wrong guess: that the new order of relays let the winner reach the hidden disk; cutting every relay off from it changed nothing.
  The cause was [the disk of the key's lock](../../reviews/review-loosened-tests-0.4.0.md#changed-tests).
