# C8: delays without a wrong answer (open; also A13)

**Found by** the benchmarks. Each ends by itself.

| id | how it shows | test | state |
| --- | --- | --- | --- |
| C8 | While a restarted node caught up, PUTs kept 0.52, 0.59 and 0.66 of their rate, on four nodes with one core each and a loaded machine. | `TestKnownBugCatchUpLowersTheThroughput` | No fix was tried. A smaller share for the catch-up would prolong the time with less parity. |
| A13 | A DELETE waits for its line in the request log. | `TestKnownBugSlowLogDriveDelaysDeletes` | No fix keeps the promise that every delete is logged. A node cannot tell a write that ends in a second from one before whose end it is killed. An early answer in the second run leaves an acknowledged delete without its line. |

The log is only a suspect for the fivefold write p99 of A13, which was never reproduced on one machine.
