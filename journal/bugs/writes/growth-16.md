# growth-16: a large PUT gets 503 at its end after a rolling restart or a move

**Found by** an independent model that tested growth.

**Symptom.** A PUT of a key that nobody else wrote got 503 `SlowDown` after its whole body, directly and through a proxy. Nothing was stored or lost.

**Cause.** Once data has lain unread for 500 ms, the silence of a request counts from then, because later data may come from the buffers of a load balancer. A copy or completion is silent from its start.
A disk that restarts reports its uptime as the idle time of every key, and a move passes on 12 s. So the write seemed overtaken. The check of the bucket had the same fault after a move, which made the gateway read the bucket again.

**Options.**
- End the backlog once more bytes have arrived than a load balancer can buffer. No such bound exists for nginx, and copies and completions would still fail. Not built.
- Store the idle times on disk. That adds a write to each reservation, and does not help a replaced disk. Not built.
- Compare the key's version before and after. That misses a later write that has reserved and not yet committed. Not built.
- Chosen: the gateway already polls the key of a long write. It now carries the idle time from poll to poll, as long as more than `P` disks have known the key in between. The cached bucket keeps the time of its first lookup.

**Wrong guess.** The idle times alone seemed enough to continue the history. But a write that its own gateway has delayed is dated back to its beginning, perhaps to before the disk's start, and then changes no idle time.
A disk therefore also reports whether the key has had any other request, and a move passes on every key with a recent arrival. That takes 8 bytes for each remembered key.

The first version polled once a second and took the first quorum of replies. With restarts 300 ms apart, its test failed in some runs, when two new disks were among three that answered.
A poll now awaits all disks, and follows the last after 500 ms, or 200 ms around a restart.

**Tests.** `TestLongWriteOutlastsRestartsAndMoves` fails without either part. `TestLongWriteStaysBelowAWriteBeforeRestarts` fails if the history ignores a delayed write, or outlasts a pause of the gateway.
The script `growth/16` pauses the gateway instead of relying on a busy one. It gets 503 from 0.3.2 with restarts, with `--move` and with `--proxy`, and held in 3 of 3 runs of each.

**What remains.** The 503 is still the answer if the gateway itself was paused or cut off through the restarts, or if nearly all disks of the set restart at once. Small writes and batch deletes do not poll,
so one that waits through a whole rolling restart gets it too.
