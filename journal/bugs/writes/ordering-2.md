# ordering-2: a proxy resets small writes on a link with a long queue

**Found by** an independent model that tested the order of writes. The fixes of [rewrites-5 and rewrites-7](rewrites-1.md) caused it; no release had it.

**Symptom.** With 0.9 s of queueing and no loss, 45% of small PUTs got 503.

**Cause.** The first write of a connection was reset if it stayed unacknowledged for longer than the measured round trip suggested. Each reset made the next write a first one.

**Fix.** That rule is undone. A node again counts a proxy's small write as delayed by 64 s if the handshake before it was retransmitted.

**Tests.** `TestSmallWriteIsRetransmittedIfItsNodeSeesTheDelay` now expects no limit on a new connection, and `TestBufferedWriteAfterARetransmittedHandshakeCountsAsDelayed` covers the node. The script held in 3 of 3 runs, with no 503.

**Cost.** Such a write can get SlowDown although nobody else wrote its key. The history harness saw that once, with purges after 2 s. [registers-2](registers-2.md) fixes most of that.
