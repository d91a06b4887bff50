# A budget for repeats that a failed peer does not use up

## Problem

Under overload, busy relays look slow or suspect, and each write is then sent through a second one. [The hedging policy](../writes/hedging-policy.md) bounds repeats when all
nodes slow down together, but not when they take turns. In a burst on 3 cores, one run had 2,112 repeats of relayed calls in 10 s, beside about 5,300 acknowledged writes.

## Options

| option | result |
| --- | --- |
| One repeat for every 20 calls | An earlier prototype. It broke I7: all writes of a gateway may wait for one paused relay. |
| Take a token at the start, and return it if the repeat wins | Rejected by reasoning. With an empty budget, the requests behind a paused node leave one at a time. |
| Charge a repeat if the bypassed call is ever answered | Rejected by reasoning. A node that is ten times slower answers every call, and would stop the hedges that hide it. |
| **Charge it afterwards, if the bypassed call is answered first or within twice its age** | Kept. A dead, paused or very slow node costs nothing. A node that is merely late costs a request at most twice its hedge delay. |

The budget is 50 wasted repeats a second for each node. Its debt is capped at 1 s, so a failure during an overload is bypassed within that time.

## Results

`TestWastedRepeatsAreBounded` sends 2,000 calls that would each be hedged in vain, and allows 700 repeats. `TestRepeatsThatBypassAVerySlowNodeAreNotCharged` has no charge in 2,000.

Wrong guess: that repeats were the main cost of a collapse. The run above already had the budget. Nearly all of its repeats were charged, but they were only 14 a second for each node, which is below the budget.
Its profile had 66% of the CPU time in the HTTP server ([overload-admission](overload-admission.md)). The budget thus bounds a worst case, and its gain by itself was not measured.
