# Review of how a page is produced, for 0.4.0

The subject is what is new in digests, the key filter, skipped prefixes, the committer's lookups, the memory limit and shared XML.
The reviewer wrote none of it. No page had a wrong, missing or repeated key. The machine was heavily loaded, so no time here is a benchmark.

## Stalled clients kept huge pages

The kernel refers to spliced XML until the peer acknowledges it, and one byte keeps its whole huge page allocated after the unmapping.
That memory is in neither the resident size nor TCP's limit. Clients that stalled one after another each held a different page, up to `s3.max_connections`,
so a key that may only list could exhaust a node's machine.

| build | stalled connections | huge pages freed by resetting them |
| --- | --- | --- |
| before | 360 | 468 MiB |
| after | 480 | 22 MiB |

| option | result |
| --- | --- |
| Splice only what fits the peer's window | Not built. A healthy client's window may be smaller than a page. |
| Count each socket's references toward the limit of the mappings | Not built. Idle connections would take the few buffers of a proxy. |
| **Copy while 16 sockets have had unacknowledged spliced bytes for 250 ms** | Kept. A socket that is closed with such bytes counts for 2 minutes. `TestStalledSocketsSuspendSplicing` |

Wrong guess: that a reset empties the send queue in `TCP_INFO`. The count of unsent bytes stays, so the check also reads the state.

Open: on loopback, bytes that are acknowledged but unread also keep their pages. Only a process on the same machine can cause that.

## A new gateway answered 503

In a new wide cluster, a gateway without disks was ready up to 2 s before it knew the cluster's history. Its shared scans were refused, and during its start it has no fallback.
It now fetches the table and repeats them. The scaled build found it (seeds 127, 1107 and 2107), and `TestFirstRequestOfAGatewayFetchesTheHistory` covers it.

## What held

| promise | fault | result |
| --- | --- | --- |
| Shared XML equals that of a walk, byte for byte (G2, G3) | 48 listers on 4 nodes and a proxy, with writers: slow, stalled, resetting and pipelining clients; V1 and V2, gzip, TLS, URL encoding, owners, prefixes, odd page sizes; keys of 1,000 bytes with escapes; caches of 2 MiB; a node killed every 18 s | 210,000 pages in 5 runs equalled the walks of ce30e5b5, which had written the data. Nodes served 22,000 from shared XML. |
| A skipped prefix hides no key (G4) | 300,000 keys deleted in random order while a node was down; then a PUT or DELETE before each pass, while that node returned, another was paused or emptied, and the purge ran | 2,600 passes were exact, as was `ls` in each of the 8 phases. The slowest took 2.6 s. |
| The same, with coarse digests, a saturated filter, parallel lookups and moves | `TestDeletedPrefixSeeds` in the scaled build, which did not reach these rules before | No violation in over 500 schedules. |
| The memory limit follows the machine unless a setting is given | 4 nodes on one host, with and without each kind of flag | As documented. |

Random schedules catch a skip that passes a live key (19 of 72 with two sets), but not one that ignores the digests (0 of 60), so that rule needs its directed tests. Those lacked two cases, which they now have:
`Q - P` equal digests, which exceeds `2P + 1` only from 5+1 on, and a key that a promise contests.

Only read, not run: a spool above 2 GiB, a cgroup's limit, and listers with different access keys. The key of shared XML is a block and a format, and authorization precedes it.

## Changed tests

Each is at least as strict as before: `TestDigestsBeyondTheirMemoryGetLargerRanges`, `TestDiskScansWhileItHasNoDigests`, `listDigestRanges`, `TestPageMatchesStandardLibrary`,
the mutation of a record's content and the filter's scaled constant. `TestPageOfRenderedObjectsEqualsPageThatRendersThem` lost only a format that no longer exists.
