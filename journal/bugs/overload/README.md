# Bugs: overload

| entry | subject |
| --- | --- |
| [A3](A3.md) | two refusals hid an idle node |
| [C1](C1.md) | a very slow node keeps its clients waiting (open) |
| [C2](C2.md) | refusals took the cores of the admitted requests |
| [C7](C7.md) | large pages escaped the memory limit and the limit on listings (C20 in part) |
| [C8](C8.md) | delays without a wrong answer (open; also A13) |
| [C20](C20.md) | the part lists of running downloads exceeded their slots (in part) |
| [pages-1](pages-1.md) | large pages hold their memory while they queue a second time |
| [refills-2](refills-2.md) | a rebuild in runs of stripes delayed clients on slow links (fixed in part) |
| [stress-1](stress-1.md) | large PUTs collapsed on saturated drives |
| [stress-2](stress-2.md) | range reads kept each other slow |
| [stress-3](stress-3.md) | slow listings of one key failed another key's first listing |
| [stress-4](stress-4.md) | one key's slow transfers excluded all other keys |
| [stress-5](stress-5.md) | queues were cut too early, and for the wrong key (C4, C6) |
| [stress-6](stress-6.md) | concurrent batch deletes all timed out, and blamed the disks (C5) |
| [stress-7](stress-7.md) | fallbacks added walks to a saturated cluster (C3; fixed in part) |
| [V1](V1.md) | the limiter misses the first bounds on fairness (open) |
| [V2](V2.md) | an upload counted toward the limit before its body had arrived |
| [K32](K32.md) | writes fail beside 200 exact passes (open) |
| [limits-2](limits-2.md) | an import or overload stopped the purges, and `MAY LOSE` fell to 0 |
