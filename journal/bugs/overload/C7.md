# C7: large pages escaped the memory limit and the limit on listings (C20 in part)

**Found by** an independent model that read the admission code, and by `TestPagesOfLongKeysStayWithinTheMemoryOfProxyAndNode`, which once peaked at 613 MiB under a limit of 480.

| cause | fix | test that fails without it |
| --- | --- | --- |
| A page was counted only once it was complete. The estimate for a new class admitted 40 pages of 5 MB at once, and a class of small pages 512. | A page asks for memory as it grows. After a refusal it only counts its remaining entries, and starts again with its true size. | `TestRefusedPageOnlyCountsItsEntries` |
| A request gave up its listing slot to wait for memory, and never took it again. | It takes it again. Nobody waits for memory while holding such a slot, so there is no cycle. | `TestListingLimitAppliesToLargePages` |
| Without an answered poll, the limiter changed nothing. | After 1 s the peers count as overloaded. | `TestLimitFallsWhileAllPollsTimeOut` |
| Each of 2,048 queued transfers could hold the list of 10,000 parts. | Above 500 parts it waits without the list, and reads the object again. | `TestQueuedDownloadsHoldNoLongPartLists` |

**Results.** The 613 MiB did not recur, so the first cause comes from reading. The node's peak in MiB, in alternating runs on a loaded machine:

| | before | after |
| --- | --- | --- |
| 2 cores, 3 runs each | 403 to 417 | 338 to 382 |
| 8 cores, 8 runs each | 417 to 454 | 401 to 419 |

**Cost.** A queued transfer of many parts reads its metadata twice. A gateway that is cut off under load lowers its limit, which then needs seconds to rise again.

**Left.** See [C20](C20.md).
