# One policy for repeated calls

## Problem

Every hedge delay was absolute, or followed the latency of calls that had already returned. When the latency of all nodes rose, each layer repeated its calls
before the first reply could teach it anything, and the layers nest (I19). `TestCallsDoNotMultiplyWithLatency` counts the calls for each of 24 concurrent
requests on two groups of 12+4, without pings and maintenance. One run each, as before → after:

| round trip | PUT | DELETE | GET | cold page | V1 page |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 36 | 36 | 12 | 76 | 43 to 51 |
| suddenly 200 ms | 73 → 37 | 74 → 37 | 12 | 103 → 48 | 68 → 14 |
| suddenly 1 s | 140 → 51 | 152 → 51 | 12 | 225 → 41 | 382 → 12 |
| suddenly 5 s | 151 → 83 | 229 → 96 | 12 | 111 → 31 | 164 → 38 |
| lasting 1 s | 36 → 36 | 37 → 36 | 12 | 111 → 39 | 34 → 13 |
| lasting 5 s | 131 → 62 | 296 → 93 | 12 | 69 → 30 | 106 → 38 |
| 1 ms, all disks stalled for 1.5 s | 102 → 51 | 101 → 52 | 12 | 31 → 36 | 41 → 35 |

Pages fall below their first row because slow requests share more marker writes and polls. At 5 s a relayed call times out, so the write goes directly too.
With one paused node the slowest write took 124 ms before and after, a GET 6 ms, a cold page 341 and 342 ms, and a V1 page 286 and 284 ms.

## Options

| option | result |
| --- | --- |
| A budget of one hedge in 20 calls | An earlier prototype. It broke I7, because all writes of a gateway may wait for one paused relay. |
| The round trip of the pings that silent connections get | An earlier prototype. A busy connection gets none, and a sudden rise shows only once a ping returns. Not built again. |
| **Probes of 8 connected peers, whose age counts until half have answered** | Kept. It explains the rows with a slow network. |
| **A first hedge needs a later call that has been answered, or is the one probe of its delay** | Kept. Pings do not see slow disks. With a probe in every delay the stalled PUT took 79 calls; spacing probes by half the request's age gave 51. |

Delays scale with the round trip in proportion to their minimum, so an outer call still waits longer than the calls inside it. Pings cost a node at most 160 calls a second, and only
while one of its calls has waited for 40 ms. They use open connections, since handshakes were what slowed the wide cluster.

Suspicion allows only for probes that have ended. Counting their age too would delay the suspicion of a node that is cut off from all others.

"A refusal starts no further work" conflicts with I7 if one node refuses because of its own drive. The first refusal therefore counts as slowness, and the second ends the call.

The relay's own timeout and the timer of a scan's isolation now ask this policy. Quorum rounds and a scan's spares keep their code and share only its threshold: they already compare with the
other replies of the round, and add at most `P` calls. The shard reader and the HTTP client also keep theirs. The product code grew by about 330 lines.

`Batcher` doubles the time between starts while no batch ends: at most 21 are in flight at 4 s, instead of 60. A backoff from 32 ms delayed the first burst of ordinary 40 ms calls, so it starts at 4 ms.

## What did not change

A closed loop of 5,600 PUTs on 16 nodes that share 4 cores, alternately: 3,487, 3,673 and 3,969 a second before, and 3,401, 4,364 and 3,115 after, with 35 to 37 calls each in both. Its latency rises
gradually, which the moving average had already followed.

## One slow drive

A scan asked for spares only once, so a slow spare, or a lagging disk whose digest differed after that, cost the 400 ms until the isolation. Spares are now asked again whenever the round's age doubles.

Wrong guess: that the fivefold write p99 beside a drive at 100 IOPS would reproduce on one machine. A file system wrapper gave one of 16 nodes with 8 disks 100 operations a second, 9 for each sync, with 1 MiB
of block cache. Whether that node was the relay or not, and before and after this change, no page took over 420 ms and writes were as fast as without it. Those runs had 300 writes a second and 400,000 objects.
The wrapper does not delay the log, to which each DELETE writes before it returns, nor page faults. Those are the remaining suspects.
The slowest requests of every run, healthy ones too, came about every 16 s, when the payload collectors of all disks scan their indexes at the same moment.

## Review

The tests of faults had one request at a time, which is always its own probe, or one faulty node. The review ran 100 concurrent calls on 5 of 16 nodes with a delay of 120 ms, in simulated time:

| first nodes | as reviewed | now | change |
| --- | --- | --- | --- |
| two refuse | never ended | refused after one delay | A refusal needs no probe. Nothing was in flight that could time out, a refused probe released nobody, and each next probe waited for half the request's age. |
| two disks refuse, as hung drives do | the same, and a lone call failed | no wait | `Policy.TargetsDisks` |
| the only relay refuses | the write failed | it goes directly | Only two refusals prevent the fallback. |
| the only or last relay is paused | the method's timeout | at most 380 ms | The fallback counts as a node that is not suspect. Its success had released no other request. |
| two, four handlers hang | 640 ms, 3.5 s | at most 440 ms, 1.9 s | Requests follow the probe to the node that answered it. |
| four are paused | 440 ms | at most 380 ms | Suspect nodes are asked last. |
| an offline disk, at a round trip of 600 ms | the call failed | two round trips | Only a timeout is not repeated. At a sudden 5 s this raised a cold page from 31 to 58 calls and a V1 page from 38 to 93, in one run. |

A node with 3 or 4 connected peers, all suspect, never ended its probe, so its round trip grew and it bypassed none of them. That probe now ends at once.

Rejected by reasoning: counting the wait for a probe towards the next delays. After a stall of all disks, every request would then run through all its nodes.

Left as they are, by reading:

- If 5 of a node's 8 probed peers pause together, it hedges only once they are suspect.
- Two block owners that refuse end a page with `SlowDown`, although a third might serve it.
- Pings do not grow with the cluster: at most 160 a second from each node, to the next connected ones.

The edits to existing tests lost no strictness. That of the slow spare lowered its bound from 1 s to 100 ms.
