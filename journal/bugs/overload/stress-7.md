# stress-7: fallbacks added walks to a saturated cluster (C3; fixed in part)

**Found by** an independent model that tested overload. With 240 nodes on 8 cores, a cold wave had hundreds of timeouts and fallbacks.

**Cause.** A page waited 5 s for its blocks at any latency, and a cold one needs about ten round trips.

**Fix.** While every set is within reach, it waits for 30 round trips, up to 15 s.

64 listers for one simulated minute on 8 nodes, one run each. The latency is fixed, so fewer scans do not lower it:

| round trip | scans of disks, before and after | fallbacks | pages | pages over 10 s |
| --- | --- | --- | --- | --- |
| 0.6 s | 2,040; 750 | 209; 0 | 940; 1,020 | 0; 0 |
| 1 s | 3,459; 1,071 | 463; 40 | 530; 440 | 20; 122 |
| 2 s | 5,130; 3,804 | 576; 459 | 334; 278 | 280; 255 |

**Rejected.** Answering `SlowDown` instead of falling back failed 40 pages at 0.6 s, and still made 1,692 scans.

**Test.** `TestSlowNetworkAddsNoWalksToTheBlocks` failed in 10 of 10 runs without the fix.

**Cost.** At a round trip of 1 s or more that is not caused by load, 17% fewer pages are served.

**Still open.** Pages can exceed the script's timeout of 10 s, and the timeout of a shared walk is still fixed. The script was not run on the fix: in a run before it, the machine was so loaded that even the control wave served one page.
