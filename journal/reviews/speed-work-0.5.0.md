# Independent tests of the speed work of 0.5.0

Five models each read one part of the changes since b0a7c5f1, and tried to break it on real processes. None had written that part.

| part | what held | finds |
| --- | --- | --- |
| the enabling of versioning, trusted file systems, exact passes | 58 enablings under faults with 14,884 checked writes; 471 exact passes | settlements-1 to -5 |
| the proxy's page loop, shared buffers and pacing | 97,000 pages equal to a node's; 4,051 odd requests answered as `net/http` does; 14 stalled states closed | [loops-1](../bugs/access/loops-1.md) |
| the direct barrier | 485,000 pages without a token, under faults and growth. A patched proxy that dropped unstable keys gave 922 violations, so the checker sees them. | none |
| the bulk catch-up and the rebuild in runs | 55 refills under faults, 35 of them read back with `P` other disks down; bit rot in 256 shard files | refills-1, [refills-2](../bugs/overload/refills-2.md) |
| the fixes of those finds | 56 mapped writes; 112 removals under wrong clocks; 420 races of DeleteBucket | [followups-1](../bugs/tools/followups-1.md), [followups-2](../bugs/writes/followups-2.md) |

They also compared each changed test with its predecessor. One was weaker, that of FAT, and was replaced. Its successor missed a failed flush, which now has its own test.
A sixth model found the test below as strict as before, and [four more cases](../bugs/tools/finals-1.md) in the fix of followups-1. No tester has seen the last wording of that message.

**Only the broken variants saw one loss of coverage.** `TestRebuildIsNotReportedAsCorruption` still passed, unchanged, but no longer met a hole in a shard file, because runs of stripes are written in order.
It now makes the node decode the stripes itself, and fails if no hole arises. Our first guess, a larger object, made no hole either; the new assertion showed that.

Not tried: a power loss during a bulk catch-up, packet loss beside the page loop, and hundreds of proxies on one feed server.
