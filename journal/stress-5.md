# stress-5: queues were cut too early, and for the wrong key (C4, C6)

**Found by** an independent model that tested overload. A closed loop of 1,000 PUTs of 200 KiB lost half of its requests, and one key's flood put another under the timeout of 1.2 s.

**Cause.** A queue was cut once its oldest request had waited for 250 ms. The time of the last cut belonged to the pool.

**Fix.** That time belongs to the flow. A cut begins only after a wait of 1.2 s, or when the queue is full. It then continues down to 250 ms, because [long queues cost throughput](admission.md#bursts) under lasting overload.

**Tests.** `TestLongQueueThatDrainsInTimeIsNotCut` and `TestStandingQueueDoesNotShortenTheTimeoutOfAnotherKey` fail without the fix. The script with two keys had no early refusal in 3 of 3 runs,
although two thirds of the other key's PUTs reached the ordinary timeout of 5 s on the loaded machine.

**Still open.** The script with 1,000 writers failed in 2 of 2 runs. The machine served 506 and 657 PUTs a second, so waits exceeded 1.2 s, and 55% and 46% were refused. `TestKnownBugSlowClosedLoopIsCut` shows that.

**Cost.** During the first 1.2 s of a burst, a queue may reach its full length.
