# The proxy's CPU time for a shared page

**Problem.** On the [full rig](../../measurements/wave-time-full-rig.md), 18 listers and their proxy share 4 cores. The proxy spent 245 us on a page that all 18 share, and the lister 259. The target is 120 us.
[Earlier attempts](proxy-render-ahead.md) compared whole passes of 8 listers, and could not resolve less than 2%.

## Method

An idle 32-core AMD EPYC virtual machine. Four nodes on 4 cores had 2 million objects. Each of seven other groups of 4 cores ran `bench wave --route proxied --listers 18 --duration 36s --writes-per-second 0`,
always with one build as the lister and a variant as the proxy. The variants moved to the next group in each of six runs. That reproduces the rig's figures: 216 us in the proxy, and 251 in the lister.

The lister's work is constant, so the proxy's CPU time over the lister's removes the host's noise. For one variant, the running median of that ratio stayed within 0.02, while single passes differed by 10%.

## Where the time goes

Samples of `perf record -e cpu-clock -g`, scaled to the totals of that machine. There is one profile for each column, from a busier machine, so differences of a few us mean nothing. The first column already has the old page loop, since `net/http` spreads its cost over goroutines.

| us for a page | with the loop of 8aeb774b | now | least |
| --- | --- | --- | --- |
| `splice`: 5 segments of 64 KB through the loopback device, their ACKs and the lister's wakeup | 39 | 45 | 45 |
| filling the pipe | 11 | 7 | 5 |
| reading the request: one call that finds nothing, and one that succeeds | 12 | 9 | 3 |
| the Go scheduler, `epoll` and the monitor thread | 12 | 12 | 5 |
| an 18th of a block's decoding, rendering and huge page | 20 | 16 | 14 |
| parsing HTTP | 11 | 7 | |
| routing and the signature | 19 | 19 | 4, with warm caches |
| two tokens | 15 | 7 | 1 |
| finding the page: lease, slots, passes and readahead | 12 | 13 | |
| the response's header and elements | 9 | 7 | |
| contexts, deadlines, metrics, block fetches and all else | 31 | 28 | |
| **sum** | **191** | **170** | **77** |

The lister spends about 28 us in the kernel's copy, 40 in its other socket calls, and 80 in parsing and checking. The sockets' counters show exactly 5 segments and one ACK of its own for a page, and receive buffers of over 1 MB,
so buffer sizes have nothing to gain. Larger segments need a setting of the loopback device.

## Each change

Medians of six runs, with their range. Each row adds to those above. The pass is given as the time of 4 cores for a page, idle time included.

| | proxy, us | over the lister's | pass, us |
| --- | --- | --- | --- |
| before | 216 (209 to 222) | 0.852 | 532 (518 to 559) |
| the page loop, with its own parser (4e678ef7) | 191 (177 to 195) | 0.732 | 523 (494 to 541) |
| one `vmsplice` for header and body, two `getsockopt` less, pooled HMACs (to 6d944a1c) | 185 (174 to 204) | 0.728 | 507 (487 to 549) |
| [pacing](proxy-pacing.md) (807bdc26) | 176 (169 to 189) | 0.699 | 501 (481 to 537) |
| the end of a block without a copy, and tables for a token's bytes (to c410d6e0) | **170** (164 to 182) | **0.682** | **494** (470 to 525) |
| the ceiling, on the same 4 cores | 163 (157 to 167) | 0.673 | 447 (422 to 459) |

On the busier machine, in short passes, the ratios of the third row's parts were 0.680 before, 0.668 with the single `vmsplice`, and 0.648 with all three.

- **The page loop** was [rejected twice](shared-pages.md) as a gain of 3%. It is 12% of the proxy's time with 18 listers. Only the proxy uses it: a node gains 2%, and faces untrusted clients.
  It differs from the first version in that it needs authenticated requests, sets the write deadline itself, and does not reset the connection's time without a signature when it returns it to `net/http`.
- **Its parser** replaces `http.ReadRequest` and the checks that the server adds to that. It accepts a narrow subset, and a test compares both for every change of one byte in a request.
- **A write to a pipe** allocates and zeroes a page. Headers now go to a mapping that is only appended to, like the XML.

Seven broken variants were each caught by a test: a reused mapping, a header that is not copied, a pooled HMAC under another key, a `Content-Length` that the parser ignores, and a loop without authentication, without a write deadline or without an idle deadline.

## What failed

Another such machine, with runs of 11 s, and 7 to 9 runs of each row.

| | proxy, us | over the lister's | pass, us |
| --- | --- | --- | --- |
| before | 199 (186 to 217) | 0.843 | 496 (464 to 546) |
| **all changes** | **158** (141 to 165) | **0.672** | **453** (405 to 483) |
| with `GOMAXPROCS` 2 | 145 | 0.599 | 468 |
| with `GOMAXPROCS` 3 | 153 | 0.652 | 460 |
| with `SCHED_BATCH` | 148 | 0.647 | 439 (435 to 491) |
| with `MADV_COLLAPSE` on the Go heap each second | 165 | 0.669 | 478 |
| with pacing from 6,000 keys on | 159 | 0.679 | 460 |
| with copies instead of `vmsplice` | 187 | 0.790 | 496 |
| the ceiling | 152 | 0.654 | 421 (371 to 458) |

`SCHED_BATCH` is within the range, and [did not lower the idle time of real clients](../../measurements/idle-client-cores.md). `sendfile` was not built again: it also sends 5 segments, and a memory file has no huge pages by default.

Wrong guess: that requests which follow each other on one thread would find warm caches, and cost half. With one thread on a core of its own, parsing and the signature still took about 15 us.

## Other shapes

The same runs. The cold wave had the machine to itself, one pass of 2 million keys, and 273 writes a second.

| | proxy before, after, us | pass before, after, us |
| --- | --- | --- |
| 1 lister | 557, 385 | 3,175, 2,828 |
| 8 listers | 234, 190 | 601, 546 |
| 200 listers | 185, 157 | 432, 401 |
| 18 listers, cold, with writes | 154, 129 | 380 (360 to 412), 366 (351 to 395); the ceiling 278 |

No run had an error or a violation. The AWS CLI received the same objects from the proxy as from a node, with tokens, with markers and in pages of 20.
With `--memory 128MiB`, 200 listers took 124 MiB. The [open excess with long keys](../../bugs/access/readers-3.md) is unchanged: ten rounds peaked at 127 to 167 MiB before, and at 125 to 163 after.

On real clients with 4 cores, in passes of 8 million keys, the proxy took 130 to 150 us instead of 190 to 210, and a pass 17.4 to 19.7 s instead of 20.7 to 21.6. The ceiling took 13.2 to 16.2 s. That build still rendered ahead.

## What stands in the way

**Both targets are missed.** The proxy takes 0.79 of its former time, where 120 us would be 0.49. The pass takes 1.08 to 1.11 times that of a ceiling on the same cores, and 1.32 times in the short, cold wave.

- About 77 us are the kernel's five segments, the wakeups and the shared rendering. The rest is flat: no call in it exceeds 2.5 us. Removing calls gained less than their samples, 6 us instead of about 15 in the third row, so their cache misses probably moved to the next call. The machines have no hardware counters to show that.
- Skipping the routing and the canonical request for a connection's next page could save up to 25 us. It would be a second implementation of the signature's rules, and was not built.
- The idle time did not shrink with the CPU time: 75 us for a page, against the ceiling's 43. [The kernel's scheduler](../../measurements/idle-client-cores.md) causes that.

## Forwarded pages

Each page in progress counted a buffer of 320 KiB against a budget of 56 MiB, so beyond 177 pages the proxy forwarded them. A page of shared XML now takes 9 KiB.
With 200 listers on a busy machine, `reason="overload"` fell from 301 to 0 in 45,000 pages, and from 22 to 0 in a cold wave with writes. About 9 first pages are forwarded by design. The 4 nodes had no fallback with either build.
