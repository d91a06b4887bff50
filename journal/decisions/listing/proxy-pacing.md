# Keeping a proxy's listers together

**Problem.** A proxy spent 245 us on a page on the full rig, but 150 to 180 us in local passes of 3 million keys. [The first design](../tools/proxy-speed.md) assumed that listers which start together stay together, because the leader pays for the rendering.

That holds for 8 listers, and not for 18. Their span grew throughout a pass: 11 pages at the start, 40 after half of it, and 77 after 3 million keys. So their speeds differ by about 2.5%.
In a looped wave, 30% of the XML was in ordinary memory after 20 million keys, because the 19 huge pages were in use, and the kernel copied it for each lister. Beyond the cache's 85 MB, groups render separately. A pass of the full rig has 40 million keys.

## Options

| option | result |
| --- | --- |
| more memory for XML | Not built. The span keeps growing, and the memory comes out of the blocks'. |
| a leader waits until the last lister is near | Not built. One slow client would set the pace of all. |
| **a leader waits for an eighth of its time for each block** | The span stayed between 6 and 31 pages in two passes. Kept. |
| the next block rendered in the background as well (220e90de) | A pass took 496 against 494 us of core time for a page. Reverted, for the third time. |

With [the method of the page loop](page-loop.md#method), pacing alone lowered the proxy's CPU time from 185 to 176 us for a page, and its peak memory from 284 to 206 MiB. Those runs covered about 15 million keys for each lister, so a longer pass should gain more.

A pass is delayed only among at least two passes for each core that have asked for a page in the last 50 ms. So a few fast clients, or many slow ones, never wait.
It never waits for another pass: the delay is at most 3 ms for a block, and a pass that has stalled for 50 ms delays nobody.

**The rate.** 18 listers that paused for 1 to 8 ms after each page left the cores half idle, and took 1,206 us of core time for a page instead of 1,114. So the passes must also list a million keys a second for each core (2fcedb79).
Those listers reach 0.9 million, and listers without a pause 2.2 million. The cost: a client whose host takes half of its time reached 0.64 million, and is not paced although its cores are busy.

A later series did not confirm that loss. Each lister draws its pause anew in each run, so that shape cannot resolve less than about 10%. The condition stays, because a delay on idle cores can only cost. Medians of six runs of 25 s:

| | proxy, us | peak, MiB | pass, us | pass with pauses, us |
| --- | --- | --- | --- | --- |
| no pacing | 155 | 240 | 436 (418 to 476) | 1,186 (954 to 1,311) |
| pacing at any rate | 152 | 203 | 440 (423 to 472) | 1,209 (1,125 to 1,305) |
| **pacing from that rate on** | 152 | 204 | 435 (426 to 475) | 1,248 (1,077 to 1,362) |

So in runs of 13 million keys, pacing saves memory and 2 to 5% of the proxy's time, but does not shorten the pass. A pass of 40 million keys was not timed.

Wrong guess: a trace of context switches showed three or four idle cores and no running lister for 5% of the time, which looked like listers that wait for one rendering. Rendering ahead left the idle time at 71 us for a page, against 75.

## Blocks that no pass needs

A decoded block that was kept for a pass which never came stayed until the cache was full. The cache is twice as large as the huge pages, so such blocks could hold all of those for good. They now expire after 10 s. That was found by reading, and its effect was not timed.
