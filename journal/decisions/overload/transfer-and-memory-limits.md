# Slow transfers, delayed writes and memory limits

Three failures of 0.2.0 on a healthy cluster. The rig is a local cluster of 4 nodes on tmpfs, on a 32-core machine with a load average of 45 to 85.
A figure is one run unless it says otherwise.

## A 503 with no other writer

A proxy withholds the last byte of a write, so a node counts the silence from its last read but one. The proxy's transport keeps spare connections.
When the first request on one arrived in a single read, the read before it was the end of the TLS handshake, seconds earlier.

| option | verdict |
| --- | --- |
| Reset the history after the handshake | Not built. In TLS 1.3 the request can arrive with the handshake's last message, and its delay would be lost. |
| Use the earlier read only if the last one had 1 byte | Not built. A close notification, or a load balancer that encrypts again, makes it 23 bytes or more. |
| **Ignore the earlier read if a header arrives in a read of 128 bytes or more** | Kept. A handshake that the node answered late still counts if the request follows it within 500 ms. |

Ten rounds of s5cmd had 3 errors before, and twenty had none afterwards. Reading found a second cause: the kernel's timestamp was taken before the read,
so a request that arrived between the two calls got the time of the previous one.

Left for [the review](../../reviews/review-limits.md): if the node is paused while the proxy is paused between its check and the last byte, the kernel reports only the last byte's time.
Only the proxy's close then protects the later write, as it always did on a reused connection.

## Steady transfers were aborted

A stream that blocked for 1 s on 128 KiB was disconnected if another waited for its stripe. Linux wakes a writer only when a third of its send buffer,
of up to 4 MiB, is free, so a client at 1 MiB/s looked stalled. A stream that waited 20 s for its next stripe failed too.

- **A longer timeout** was not built. It delays everyone behind a stalled client, and some slower client still reaches it.
- **A download gives up its stripes**, and reads them again later, one block at first. That needs no guess about the client. It writes from a copy of
  128 KiB only while over half of the budget is in use. Copies no longer need to overdraw the budget to avoid a deadlock.
- **An upload cannot**, so it is evicted if it stalls, by the rule of the admission slots. Priority for uploads that have begun was rejected: a few fast ones would exclude all others.
- **Progress of a response** comes from `TCP_INFO`, and only once a timeout is due. `TCP_NOTSENT_LOWAT` was not tried, because it changes the writes of every page.

| load on one node | before | after |
| --- | --- | --- |
| 50 downloads at 1 MiB/s | 18 and 21 aborted | none |
| 50 uploads at 64 KiB/s | 18 aborted | none |
| 600 downloads at 64 KiB/s | 568 aborted | none; 88 refused with 503 |
| a GET behind 100 stalled downloads; behind 1,000 | 1.8 s; 19 s | 0.3 s; one 503, then 200 after 8 s in all |
| a PUT behind 100 stalled uploads; behind 1,000 | 1.4 s; 19 s | 4.2 s; 22 s |

## Memory of a node

Admission counted requests, whatever their size. It now has a weight in bytes, for request documents and for listing responses. The size of a response is known only
after it is built, so a listing declares what its class recently needed, and is repeated if it needs more than is free. A first estimate of zero let a cold burst reach 963 MiB.

| peak MiB, with a limit of 480 | before | after |
| --- | --- | --- |
| 16 frames of empty strings | 1,876 | 260 |
| 16 XML bodies with 1.6 million attributes | 2,073 | 281 |
| 16 XML bodies with 8 MB of control characters | 1,515 | 468 |
| 600 listers of 1,024-byte keys, with markers | 1,005 | 501 |
| 600 such listers that stop reading | 2,389 | 493 |

Left for [the review](../../reviews/review-limits.md): 4,000 connections that each send 5,500 tiny header lines and stop take a node to 2,129 MiB for up to 20 s. net/http bounds only the bytes of a header,
and under TLS nothing else sees its lines. Closing connections by their bytes before the handler would also hit uploads whose first record is incomplete.

## Memory of a proxy

| step | peak MiB with `--memory 128MiB` | with `512MiB` |
| --- | --- | --- |
| before | 353 | 837 |
| count blocks, decoding and XML before they are allocated; bound the loads; evict no block in use | 308 | |
| 4 zstd decoders instead of one for each core, fewer cores, and caches that shrink by the measured live heap | 121 | 567 |
| grow a page of long keys in one step, and pool it | 108 | 486, but 538 with 60 listers |
| lower the runtime's limit by 60 ms of allocation | 98 | 451 to 475 |

The wrong guess was that exact accounting suffices. Pools keep megabytes for each core, and at gigabytes a second the heap grows by 100 MiB during one collection.
The price is a smaller cache where the old proxy exceeded its limit: 60 listers at random positions in 350,000 keys of 1,024 bytes got 337 pages/s in 475 MiB, against 862 in 750 MiB.

## Speed

Medians of alternating runs. The waves have 300,000 objects and 200 listers, so the proxy's cache is not full. Single runs varied by a factor of up to 2.7 with the machine's other load.

| | runs of each | before | after |
| --- | --- | --- | --- |
| slowest pass of the proxied wave, s, against the same commit without these changes | 13 | 5.2 | 4.9 |
| the same with V1 markers | 15 | 7.5 | 5.8 |
| proxy CPU for a page with tokens and with markers, mean ms | 13 and 15 | 0.31 and 0.50 | 0.32 and 0.53 |
| slowest pass against 0.2.0, whose disks also differ | 10 | 6.1 | 6.9 |
| GET and PUT of 64 MiB, ms, against 0.2.0 | 10 | 79 and 153 | 79 and 142 |
| 64 GETs and 64 PUTs of 16 MiB at once, ms | 10 | 779 and 2,054 | 771 and 2,082 |
