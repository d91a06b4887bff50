# K32: writes fail beside 200 exact passes (open, traced)

**Found by** the full rig of 0.4.0, where 0.9% of 3,000 writes a second failed beside 200 jobs. `bench` could not say why; it now counts failures by cause.

**Symptom.** Beside 204 `ls` on [the full rig](../../measurements/full-rig-0.5.0.md), 5.4% failed. 98% of those got `SlowDown` from a gateway's admission.

**Cause.** The feed servers' replies to the watches congested their links.

- Six nodes logged twice as many failed requests as the others, for 70 s, and five of them had refused about 3,000 writes each. Four of them we know as feed servers or a standby. Most other nodes had refused under 400.
- Calls to them failed with "send queue is full". One had 220 MB queued, and 57 MB on one connection.
- The one that we looked at was 12 to 33% idle, and sent only 43 to 87 MB/s in that time, against 130 afterwards. Its own polls of the disks timed out, and its writes were delayed by seconds.

Each watch receives every change of the bucket. Without congestion, a feed server sent 32 to 35 MB/s of such replies, at 380 calls a second.
Our reading is that a late watch asks for a larger reply, and after 2 s asks the standby too, so that the congestion sustains itself. We did not find what starts it: a second run of 40 s, with warm caches, had no failure on the client that we read.

**Not tried yet.**

- Bound the bytes of watch replies that a feed server has queued, and answer the rest with `partial` results.
- Let a gateway ask once for all its watches of a bucket. That cuts the traffic only by the 4 watches that each node has here, unless the tools prefer a few gateways.
- Send a change in the compact form of a block, instead of about 170 bytes.

**Test.** None yet. One machine does not show it without slow links.
