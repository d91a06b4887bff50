# Shared XML, sent without a copy

**Problem.** The direct wave took 1.56 to 1.76 times the ceiling's pass, against a target of 1.3. The proxied wave on separate machines took 1.39 times, against 1.15.

## Roofline

The ceiling's 400,000 pages cost its server 0.23 ms each and its client 0.40, and take 9 s on 32 cores. A ratio of 1.3 allows 0.94 ms of core time for a page.
The wave's client takes 0.33, which leaves the nodes about 0.6 ms. They took 0.8 to 0.9.

| part | least | before |
| --- | --- | --- |
| a page: one request, one send, and a quarter of a rendering of 67 us, since a node has 4 listers | about 0.1 ms | 0.46 ms |
| a write: 32 calls, 16 sorted inserts, 3 journal writes on each disk | 0.4 ms | 2.7 ms, which is 8 cores at 3,000 a second |
| the cold walk | | 0.05 ms for each page |

Of a page, the rendering and the kernel's allocation, zeroing and copy of 290 KB are the only costs that grow with its size. [A cache of XML](page-rendering.md) had lost, because the
kernel then copied from main memory. Without that copy, the node touches the XML once for all its listers.

## Design

| memory that the socket refers to | result |
| --- | --- |
| a memory file, with `sendfile` | Not built again. It has no huge pages by default, and [took 236 us a page](../tools/proxy-speed.md) to fill and free. |
| pooled buffers, with `vmsplice` | Rejected. Nothing tells when the receiver has read them, and a reuse changes a listing silently. |
| an arena whose pages are dropped before each reuse | Correct only while every path drops them. |
| **a new mapping of one huge page for each buffer, unmapped afterwards** | Kept. No call reuses a page, and its holder only appends. Zeroing costs as much as before, but once for all listers. |

- Headers and other pooled bytes are copied into the pipe. A pipe that is not empty is closed, so its bytes cannot reach another connection.
- A socket with unacknowledged bytes gets a copy. A stalled client on another machine therefore keeps the huge pages of one response at most.
- That is up to 4 MiB for each connection, so [all sockets copy while 16 are stalled](../../reviews/review-listing-0.4.0.md#stalled-clients-kept-huge-pages).
- The mappings have a limit, which is subtracted from that of the Go runtime. Beyond it, and for the last 512 KiB of a block, XML is shared and copied.
- A proxy knows where its passes are. A node does not, so it keeps an entry for each block whose XML would fit, and renders only while 40% of the pages repeat another's objects.
  In cold waves, 94 to 99% of the objects came from shared XML, and 24 to 31% were rendered. In waves that looped for a minute, 74 to 82% were shared.

## Each change

An idle 32-core AMD EPYC virtual machine, 48 nodes with 8 disks on tmpfs, 1 million objects, 200 listers and 3,000 writes a second. One cluster switched between the variants
at run time, in another order in each of three runs. The host delayed the first run by 58 s of core time, and the others by 8 and 25 s. The ceiling took 4.77, 4.59 and 4.72 s.

| cold wave | slowest pass, s | node CPU, ms a page | kept |
| --- | --- | --- | --- |
| before | 8.33, 8.03, 8.47 | 0.86, 0.88, 0.94 | |
| header and body in one `sendmsg`, third run only | 8.19 | 0.90 | as a part of the next row |
| **shared XML and `vmsplice`** | 8.01, 6.91, 7.16 | 0.85, 0.73, 0.73 | yes |
| the page loop alone (see below) | 8.38, 8.35, 8.07 | 0.87, 0.93, 0.88 | no |
| both, which the rows below add to | 7.24 and 8.46, 6.67 and 6.91, 7.33 | 0.73 and 0.87, 0.69 and 0.72, 0.76 | |
| **Reno instead of BBR on loopback**, as the proxy had | 7.67, 6.40, 6.64 | 0.79, 0.65, 0.69 | yes; it does nothing between machines |
| three times the memory for XML, two runs | 7.77, 6.80 | 0.78, 0.68 | no |
| huge pages for the Go heap, 19 GB in all | 9.23, 6.77, 7.44 | 0.92, 0.70, 0.77 | no |

Whole passes cannot resolve less than about 5%. So one looped wave of 55 s then changed its variant every 0.7 s, in random order. Each rate has a standard error of 1 to 3%.

| with shared XML and Reno | pages a second | node CPU, ms a page | kept |
| --- | --- | --- | --- |
| nothing else | 29,201, 25,876, 27,615 | 0.73, 0.83, 0.77 | |
| the page loop, which the rows below add to | 29,016, 26,893, 27,815 | 0.73, 0.79, 0.76 | no |
| a batch delay and commit tick of 8 ms instead of 4 | 29,241, 26,985, 28,112 | 0.72, 0.78, 0.74 | no |
| pings 500 ms apart instead of 50 | 28,787, 26,060, 28,475 | 0.74, 0.82, 0.73 | no |
| `SCHED_BATCH` | 30,520, 27,197, 29,637 | 0.68, 0.77, 0.69 | no |
| `SCHED_BATCH` with a slice of 10 ms | 29,757, 27,665, 29,567 | 0.70, 0.74, 0.68 | no |

`SCHED_BATCH` gains 4%, but only where 48 nodes share the cores. It should also lengthen a node's wait for a core, which admission takes for overload. `chrt --batch 0 shardwalk dev` selects it.

In a [mixed cluster](page-rendering.md) of 16 nodes on a busy machine, two more changes each saved about 1% of a node's CPU time, which was the standard error: no timer after a lone sync mark,
and a cache of 8,192 records instead of 128 for the committer's lookups. Neither is kept. The sync mark's file was already kept open.

**The page loop** (commit 8aeb774b) hijacks a connection after four pages, serves it on one goroutine, and returns it to `net/http` at any other request. That removes the goroutine which
`net/http` starts and interrupts for each request. Wrong guess: that those wake-ups were a fifth of a page. It saved 2% of a node's CPU time and 3% of a proxy's, for 400 lines of a second HTTP server.

## The proxy

Eight listers and a proxy on 4 cores of the idle machine, with warm blocks, no writes, passes of a second, and variants that changed every 0.7 s. The standard errors are 2 to 4%.

| | pages a second | proxy CPU, us a page |
| --- | --- | --- |
| before | 8,495, 8,510, 8,075 | 180, 181, 191 |
| `vmsplice`, which the rows below add to | 8,004, 8,432, 8,675 | 181, 176, 172 |
| the next block decoded and rendered in the background (commit 2ab334ee) | 8,092, 8,431, 8,323 | 186, 177, 178 |
| the page loop | 8,187, 8,192, 8,305 | 177, 171, 171 |
| both | 8,156, 8,489, 8,268 | 177, 168, 173 |
| both, two blocks ahead | 8,127, 8,334, 8,249 | 179, 172, 170 |
| both, and `SCHED_BATCH` | 8,100, 8,177, 8,463 | 169, 166, 162 |
| the ceiling, for 5 s afterwards | 12,493, 10,001, 12,144 | 112, 147, 116 |

The ceiling's row is flattered here: the wave's client also reads the metrics of 48 nodes, and starts a new pass every second.

Wrong guess: that the cores of a client machine are idle because its listers wait for the one that renders. Rendering ahead changed nothing. That was not repeated with cold blocks.

**With 8 listers, `vmsplice` does not shorten the pass.** It stays for proxies with more. Two proxies ran at once on 8 cores of a busy machine, each with its own listers:

| listers | proxy CPU with and without it, us a page | pages a second, with over without |
| --- | --- | --- |
| 64 | 237 and 337, 226 and 325, 226 and 322 | 1.09, 1.11, 1.05 |
| 200, one run | 248 and 341 | 1.13 |

## Result

The local rig with 2 million objects, on an idle 32-core AMD EPYC virtual machine. Each build loaded its own cluster. They then ran in turn, in three orders, each from a restart, with the newest as the client.
The newest has the release's other changes too. No run had an error or a violation.

```sh
SHARDWALK_SERVER=BUILD scripts/measure_targets.sh DIRECTORY -- "wave --duration 4s" "wave --cold --with-ceiling"
```

| | slowest pass, s | over the ceiling's | page p99, ms | write p99, ms | node CPU, ms a page |
| --- | --- | --- | --- | --- | --- |
| 6308f90 | 14.1, 14.1, 13.8 | 1.66, 1.62, 1.63 | 33, 33, 33 | 144, 149, 144 | 0.82, 0.82, 0.80 |
| d802bf2 | 13.0, 12.9, 13.4 | 1.53, 1.48, 1.58 | 39, 40, 44 | 139, 132, 139 | 0.71, 0.71, 0.74 |
| **db4904f3** | 10.3, 10.5, 10.8 | **1.21, 1.21, 1.28** | 34, 33, 35 | 109, 110, 117 | 0.53, 0.55, 0.57 |
| the ceiling, once in each round | 8.49, 8.71, 8.46 | | 16, 16, 15 | | 0.23, 0.24, 0.23 |

The ceiling keeps the system's BBR, so a part of the ratio's gain is Reno's. Staggered starts, TLS and a real disk were not timed.

## What stands in the way

**Direct: the writes.** No part of one is large. In a profile of 16 nodes whose cores were saturated by writes, the committers took 18% of the nodes' time, the readers of RPC connections 15%,
the PUT and DELETE handlers 8%, compactions 6%, the Go scheduler 5%, its monitor thread 1.5% and sync marks 1.2%. The largest function, the memtable's search, had 2.2%. In the waves above, the nodes made about 23 socket writes and
11 synced batches for each write, listings included. But doubling the delay that batches both changed nothing, so the cost seems to be cache misses for each call and record. That is inferred: the machines have no hardware counters.
Fewer calls need fewer phases or fewer disks for each write, which I1, I2 and I10 forbid.

**Proxied: the request, not its bytes.** The proxy needs 0.17 ms for a page, and the ceiling's server 0.11 to 0.15. In its profile, the send takes 18%, the scheduler 13%, reading the request 10%,
zeroing huge pages 7%, the signature and routing 8%, rendering and decoding 8%, garbage collection 5% and the token 4%. A ratio of 1.15 needs about 0.14 ms, and no single one of these provides that.
