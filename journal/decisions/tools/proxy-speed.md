# The speed of a client machine

Problem: 8 listers and a proxy share 4 cores. To list 40 million keys in 60 s they may spend 750 us of core time on each page of 288 KB.

**Method.** A 4-core VM (AMD EPYC) ran the listers and the proxy. Its speed varied by a third from minute to minute, so variants ran alternately and are compared by the proxy's CPU time relative to the listers', whose work is constant. For 40 million keys, a stub on another VM served precomputed blocks after 43 ms. The runs marked "cluster" used four real 4-core nodes at 3+1, 6 million objects and 250 writes a second.

## Roofline, in us of core time for each page

| part | listers together | listers apart |
| --- | --- | --- |
| the lister: receive, parse and check | 170 to 250 | 220 to 290 |
| the kernel's send: allocate, zero and copy 288 KB | 65 | about 75 |
| decode and render | 15, once for 8 listers | about 120 |
| HTTP, signature, token and scheduling | 70 | about 105, with 5 times the fetches |
| **the proxy, measured** | **151** | **299** |

A bare Go server and reader need 115 to 155 us together for such a page, so about half of the proxy's time is beyond its reach. The cores were idle for 13 to 20% of every run, the ceiling's too: each lister waits for its page, and the scheduler does not keep four cores busy with eight such pairs.

## Tries

| try | result | kept |
| --- | --- | --- |
| `sendfile` from a memory file | 157 to 206 us a page against 114 to 157 for `write`, sender and reader together, plus 236 us to fill and free the file | no |
| XML rendered once and sent in slices, rendered only as far as a page needs | 100% of the objects of 8 simultaneous listers came from shared XML, over 40 million keys | yes |
| One `sendmsg` without the scheduler's system call hooks | relative CPU 1.01, 0.99, 1.01 before; 0.93, 0.95, 0.93 after (4 pinned cores of a shared machine) | yes |
| Reno instead of the system's BBR on loopback | 0.99, 0.93, 0.90 before; 0.87, 0.87, 0.85 after. The shared machine showed no difference. | yes |
| A request loop of its own on a hijacked connection | 0.87, 0.87, 0.85 before; 0.77, 0.74, 0.75 after; about 3% of the wall time | no: it needs a second implementation of shutdown, connection limits and timeouts |
| `SCHED_BATCH` | 0.83 to 0.86, against 0.86 to 0.92 | no: within the noise of wall time |
| `GOMAXPROCS` 3 or 8; collection only at the memory limit | 0.83 and 0.86; 0.97 and 0.97; 0.97 and 0.90, against 0.86 to 0.90 | no |
| Decode names with 16-byte copies, and numbers in a second loop | median 60 ns a key before, 45 after | yes |
| The time of day from a table | median 71 ns a key before, 67 after | yes |
| 32-byte copies in the block iterator | 67 before, 68 after | no |

Wrong guess: listers that start together would drift apart by more than the shared XML covers. They do not, because the leader pays for decoding and rendering, and the others catch up. That is the reason to render in the leader's request and not in the background.

## Eviction

Listers that start over half a pass are spread over 500 MB of compact blocks, and the cache has 245 MB. Each of 8 listers would keep its last 30 MB under LRU, while the next is about 70 MB behind, so every block would be fetched 8 times: 208 bytes a key (computed, not run). Tokens therefore carry a pass id, the proxy estimates when the next lister reaches a block, and it evicts the block that is needed last. Measured: 138 bytes a key.

## Results

| case | result |
| --- | --- |
| stub, 4 million keys, against the ceiling in turn | 3.56, 4.09, 4.18 s against 3.79, 2.65, 3.21 s; 1.19 to 1.22 times after scaling by the listers' CPU time |
| stub, 40 million keys, together | 32.4 s, 26.0 bytes a key, 474 MiB |
| stub, 40 million keys, starts over 20 s | slowest 49.4 s, 485 MiB, slowest page 542 ms while the stub's VM was loading a cluster |
| cluster, cold: together, and starts over 3 s | 7.99 s and 8.61 s |
| cluster, cold, one of four nodes cut off in mid-pass, twice | 7.36 and 6.90 s; slowest page 92 and 53 ms |
| cluster, 200 MiB proxy, each node cut off for 8 s in turn, writes through the proxy too | slowest of 393,588 pages 52 ms; 68 of 18,001 writes got 503 |
| cluster, V1 markers; directories, 64 in flight | 8.5 ms a page; 7,579 requests a second |
| cluster, warm: `ls` to a Parquet file; `du` | 2.3 and 2.8 s; 0.26 and 0.28 s |
| four local nodes on tmpfs, 1 GiB, MB/s in turn | PUT 657, 635, 639 against 667, 667, 642 direct; GET 1,530, 1,627, 1,617 against 1,747, 1,538, 1,466 |

In that `ls`, a third of the CPU time went to growing the buffers of 96 converted blocks. Blocks now wait in the compact form. On the shared machine, with 12 million keys from the stub, that cut the system time from 0.79, 0.71, 0.73 s to 0.57, 0.58, 0.58 s, and left the total unchanged; it was not measured again on the VM.

Listers that are apart remain the weak case: each costs the proxy twice as much, since XML is too large to keep for them.
