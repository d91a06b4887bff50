# Connections that have not authenticated

**Problem.** Requests without a key held all connections of a node ([access-3](../../bugs/access/access-3.md)).

| option | result |
| --- | --- |
| Only deadlines | Not enough. 0.4.0 already gave an ordinary unsigned PUT 10 s, and a flood that reconnects then delayed each signed request by that long. |
| Close any request that has no signature after 1 s | Rejected by reading. A proxy cannot verify most keys, and a node may wait for a key lookup. Both would close real requests in an overload. |
| Handlers declare each wait | Rejected: the paths that caused the bug have no handler. |
| **The connection measures its waits for the client** | Chosen. It covers net/http's own reads and writes. The read with which net/http detects a close is the only one without a deadline, so it is not counted. |

A signature protects only its own request: otherwise one presigned URL would protect any number of stalled requests after it. Eviction frees the slot at once, because net/http lingers for 500 ms after an unread body, which would admit ten clients a second.

## Measurements

6,000 connections stalled and reconnected, while one client sent signed PUTs with a timeout of 12 s. The table has the slowest PUT, in seconds, on a shared and busy machine.

| flood | 0.4.0 | three builds with the fix |
| --- | --- | --- |
| node, unsigned PUT | 9.8 | 1.1, 1.3, 0.9 |
| node, invalid ticket | no answer | 0.8, 1.3, 0.8 |
| node, unsigned proxied write | 8.2 | 1.2, 1.4, 0.9 |
| proxy, small PUT | no answer | 2.1, 2.1, 2.0 |
| proxy, large PUT | no answer | 3.1, 1.9, 1.8 |
| proxy, large PUT with `Expect` | 1.3 | 3.6, 2.2, 0.9 |
| proxy, metrics | no answer | 8.7, 2.1, 2.0 |

The 8.7 s were the collection of the metrics for each request. A limit of four requests fixed that and [caused another bug](../../bugs/access/gateways-2.md), so concurrent requests now share one collection.

At 1,000 PUTs a second through a proxy, with a stored key, the CPU time of a PUT did not change beyond the noise. The new build also had other fixes.

| µs for each PUT, alternating | 0.4.0 | new |
| --- | --- | --- |
| four nodes | 1,099, 1,062, 1,293 | 767, 1,123, 1,448 |
| proxy | 455, 455, 443 | 371, 457, 494 |

A new client still waits behind the kernel's queue, for 1 s for each multiple of the limit in it.
