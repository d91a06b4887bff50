# stress-5: queues were cut too early, and for the wrong key (C4, C6)

**Found by** an independent model that tested overload. A closed loop of 1,000 PUTs of 200 KiB lost half of its requests, and one key's flood put another under the timeout of 1.2 s.

**Cause.** A queue was cut once its oldest request had waited for 250 ms. The time of the last cut belonged to the pool.

**Fix.** That time belongs to the flow. A cut begins only after a wait of 1.2 s, or when the queue is full. It then continues down to 250 ms, because [long queues cost throughput](../../decisions/overload/admission.md#bursts) under lasting overload.

**Tests.** `TestLongQueueThatDrainsInTimeIsNotCut` and `TestStandingQueueDoesNotShortenTheTimeoutOfAnotherKey` fail without the fix. The script with two keys had no early refusal in 3 of 3 runs,
although two thirds of the other key's PUTs reached the ordinary timeout of 5 s on the loaded machine.

**The rest.** Once its waits exceeded 1.2 s, a closed loop was still cut, and its retries kept the cut going. A cut now needs a flow that grows by a sixteenth while its queue is standing.
Clients that retry refusals look like an open loop, so each cut also ends: after 1 s, and twice as late each time it recurs.
`TestSlowClosedLoopIsNotCut` and `TestCutOfAGrowingClosedLoopEnds` fail without that. The first form of the latter did not, because simultaneous completions emptied its queue.
In alternating runs the script with 1,000 writers lost 0%, 54% and 44% before, and nothing in 3 of 3 runs after, at latencies of up to 2.1 s. The script with two keys held in 4 of 4.

**Cost.** At the start of a burst and after each cut, a queue may reach its full length. That was not measured on separate servers.
