# objects-6: an acknowledged copy is lost to a write that was abandoned before it

**Found by** an independent model that tested objects.

**Symptom.** A PUT or DELETE timed out on a paused node, behind a load balancer that hides the close. A long CopyObject to the same key
began on another node, and the first node resumed during it. The copy got 200 and was never stored. A part copy and a large PUT did the same.

**Cause.** `WatchKey` noted the key's counter early, so that any higher version counted as a concurrent successor of the copy. But that round did not tell the
disks about the copy. The abandoned write therefore found the key idle, committed, and passed for a successor.

**Fix.** The counter is noted only in a round that also registers the request. Two more rules keep that from refusing good writes:
- Only one long write of a key registers early; watchers see each other by heartbeats. If all did, a later one would refuse an earlier one, whose retry would refuse it in turn.
- A request whose silence far exceeds its known age is checked before it registers. Its late beginning would otherwise make the copy look overtaken.

**Tests.** `TestLongWriteIsNotSupersededByAnEarlierAbandonedWrite`, which fails without the fix, and `TestOverlappingLongWritesSucceed`, in `internal/store/object`.

The finder's two scripts wait for the abandoned write to appear, and so were inconclusive in 3 of 3 runs each; the copies that the first run reported were all stored.

**Cost.** A write that lasts over 250 ms sends one more round each second. Of two overlapping long copies to one key, the second gets 503 instead of 200 if a third write overtakes it.
