# The proxy's CPU time for a shared page

**Problem.** On the [full rig](../../measurements/wave-time-full-rig.md), 18 listers and their proxy share 4 cores. The proxy spent 245 us on a page that all 18 share, and the lister 259. The target is 120 us.
[Earlier attempts](proxy-render-ahead.md) compared whole passes of 8 listers, and could not resolve less than 2%.

## Method

An idle 32-core AMD EPYC virtual machine. Four nodes on 4 cores had 2 million objects. Each of seven other groups of 4 cores ran `bench wave --route proxied --listers 18 --duration 36s --writes-per-second 0`,
always with one build as the lister and a variant as the proxy. The variants moved to the next group in each of six runs. That reproduces the rig's figures: 216 us in the proxy, and 251 in the lister.

The lister's work is constant, so the proxy's CPU time over the lister's removes the host's noise. For one variant, the running median of that ratio stayed within 0.01, while single passes differed by 10%.

## Where the time goes

Samples of `perf record -e cpu-clock -g`, scaled to the totals of that machine. The profiles were taken on a busier one. The first column already has the old page loop, since `net/http` spreads its cost over goroutines.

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

The lister spends about 35 us in the kernel's copy, 30 in its other socket calls, and 75 in parsing and checking. The sockets' counters show exactly 5 segments and one ACK of its own for a page, and receive buffers of over 1 MB,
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

## Forwarded pages

Each page in progress counted a buffer of 320 KiB against a budget of 56 MiB, so beyond 177 pages the proxy forwarded them. A page of shared XML now takes 9 KiB.
With 200 listers on a busy machine, `reason="overload"` fell from 301 to 0 in 45,000 pages, and from 22 to 0 in a cold wave with writes. About 9 first pages are forwarded by design. The 4 nodes had no fallback with either build.

