# Review of the silence, the limits and diff's scope

An independent review of [the limits on transfers and memory](../decisions/overload/transfer-and-memory-limits.md) and of [the scope record](../decisions/tools/manifest-scope.md).
The rig is a local cluster of 4 nodes on tmpfs, on 32 cores with a load average of 60 to 137. A figure is one run unless it says otherwise.

## A pause that the node could not see

Both faults were reproduced on loopback sockets, not with a paused cluster.

**Within a TLS handshake.** A load balancer holds a request until its handshake with the node ends. If the node was paused between its read and its reply, it took
that time for an idle connection, and even dropped a delay that it had already recorded. A request that had waited for 1.4 s had a silence of 10 ms.
Idle time now starts at the first read that finds no data, and the node's own delay before that counts as a backlog.

**Between a proxy's check and the last byte.** The gap is wider than noted: by reasoning, a load balancer that waits for the whole header hides this pause from a running node too.

| option | verdict |
| --- | --- |
| A heartbeat with which the node detects its own pause | Not built. It does not help behind a load balancer. |
| Wait for the node's `100 Continue` before the check | Not built. It costs each write a round trip, and a DELETE has no body. |
| **Write the byte under `TCP_CORK`, check again, then uncork or reset** | Kept. The second check sees a pause before the write. During a later pause the kernel sends the byte after 200 ms. |

A late byte now takes two pauses of the proxy, one on each side of that write, or a proxy that does not run on Linux. The node's measurement of the last two reads remains for those.
Proxy CPU time to TLS nodes, three alternating runs: 230 to 290 ms before and 260 to 360 after for a PUT of 128 MiB; 570 to 580 and 500 to 570 for 400 small ones.

A later look found no fix for the two pauses inside the proxy. They matter only if the node is paused too, or is behind a load balancer that waits for the whole header.
The last system call that makes the byte leave follows the last check, so a pause can separate them. If the kernel holds the byte until a release, one pause before the release suffices.
If it sends on a timer, a later check can retract the byte, and a second pause delays that check. More checks add nothing, since the second pause precedes them all.
Only the receiver can enforce a deadline. That needs a time from the node's own clock in the request, which a proxy behind a load balancer cannot get, or synchronized clocks, which I10 does not assume.

480 pairs of a PUT and a DELETE through a proxy to TLS nodes, in bursts 1.1 s apart, got no 503.

## Slow uploads excluded all others

Once slow uploads were no longer aborted, each held a buffer for a whole stripe: 24 s at 64 KiB/s. A node with 480 MiB has 20 buffers.
An upload whose buffer is needed now collects the rest of its stripe in an unlinked file, under a checksum. If that file cannot be written, it takes a buffer as before.
Buffers that grow with the data were not built, because each still reaches a whole stripe.

| with 50 uploads at 64 KiB/s | before | after |
| --- | --- | --- |
| those uploads | 30 got 503 | none |
| a PUT of 1 MiB | 503 after 20 s | 200 after 0.18 s |

`TestStalledClientsDoNotStarveOthers` had lost its assertion about downloads, and had always ignored a refused one. It now counts the reclaims, and requires each download to last until its client closes.

## Header lines

Under TLS only a wrapper above `tls.Conn` sees the lines, so the listener now serves TLS itself. A fixed limit would have to admit the hundreds of lines that 2 KiB of metadata
can have, on each of 4,096 connections. So each request has 100 lines, and all share 200,000 more. They are held until the request ends, because a rejected request keeps its header while its body is discarded.

| peak MiB of a node after 15 s of 4,000 unsigned requests with 5,500 lines | before | after |
| --- | --- | --- |
| the header is incomplete | 1,323 | 152 |
| the body is missing | 870 | 138 |

## The proxied wave

1 million tiny objects, 200 listers, `bench wave --cold --route proxied`. The two proxies ran alternately against the same nodes. No run had an error or a violation.

| | 0.2.0, 512 MiB | now | 0.2.0, 128 MiB | now |
| --- | --- | --- | --- | --- |
| proxy CPU for a page, ms | 0.233, 0.248, 0.247 | 0.229, 0.254, 0.249 | 0.93, 0.88, 0.95 | 0.85, 0.77, 0.92 |
| peak MiB | 302, 334, 299 | 319, 287, 289 | 128, 131, 129 | 101, 103, 97 |
| slowest pass, s | 12, 27, 22 | 12, 22, 19 | 59, 87, 78 | 88, 100, 62 |

The CPU time has no regression. The wall times vary too much with the machine's other load to compare. In one sample at 128 MiB, the proxy had left a third of the pages to the nodes as `overload`.

## diff

`diff s3://b s3://b/2027/` reported every key as deleted with exit status 0, because names are relative to each prefix. It now needs `--allow-other-location`.

Left as it is: if OLD has no valid scope record, `diff` cannot know its bucket, and reports the keys that another existing bucket lacks. Refusing that would refuse the manifests of 0.2.0. [A later rule](../decisions/tools/manifest-scope.md#old-without-a-record) closed that.

## What did not break

- 90 slow range downloads of 24 MiB, of single and multipart objects that were overwritten or deleted at the start, returned the right bytes. Nine of them stalled for 45 s.
- 900 DeleteObjects requests of 50 keys, from 300 threads, were all admitted.
- 30 keys that resemble a format's syntax, in four formats and from both releases, caused no difference. The `diff` commands of 0.2.0's docs work.
