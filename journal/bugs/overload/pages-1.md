# pages-1: large pages hold their memory while they queue a second time

**Found by** an independent model that tested the listing fixes. The fix of [C7](C7.md) caused it; no release had it.

**Symptom.** Behind a queue of about 2 s, 239 of 744 large pages got 503, and the median took 7.5 s.

**Cause.** A page gave up its slot, took its memory, and joined the end of the same queue. Other pages timed out waiting for that idle memory.

**Fix.** It returns to the front of its flow's queue.

**Test.** `TestLargePagesWaitOnceInTheQueueOfListings` fails without the fix. Its first version passed without it, because a listing counts toward the limit for only 1 ms and the queue was short.
The script held in 3 of 3 runs; the first had 2,007 pages, no 503, and a median of 2.6 s.

**Cost.** None measured: the small pages kept their rate (18,333 and 18,370).
