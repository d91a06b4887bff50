# C8: delays without a wrong answer (open; also A13)

**Found by** the benchmarks. Each ends by itself.

| id | how it shows | test | state |
| --- | --- | --- | --- |
| C8 | While a restarted node caught up, PUTs kept 0.52, 0.59 and 0.66 of their rate, on four nodes with one core each and a loaded machine. | `TestKnownBugCatchUpLowersTheThroughput` | [Four variants](#tries-for-c8) were tried, and none was kept. |
| A13 | A DELETE waits for its line in the request log. | `TestKnownBugSlowLogDriveDelaysDeletes` | No fix keeps the promise that every delete is logged. A node cannot tell a write that ends in a second from one before whose end it is killed. An early answer in the second run leaves an acknowledged delete without its line. |

The log is only a suspect for the fivefold write p99 of A13, which was never reproduced on one machine.

## Tries for C8

The workload is that of the test, on tmpfs, with clients that go on until the restarted node is ready. The variants ran alternately with the unchanged code, three times each.
The 32 cores had a load average of 37 to 167, so a single figure means little.

| variant | PUT rate in the first 5 s, relative to the baseline | seconds until ready |
| --- | --- | --- |
| unchanged, six runs | 0.47, 0.50, 0.52, 0.83, 0.89, 0.98 | 11 to 21 |
| 128 rebuild slots instead of 512 | 0.41, 0.60, 0.95 | 15 to 20 |
| each rebuild batch waits twice as long as the last took, up to 250 ms | 0.30, 0.38, 0.42 | 21 to 49 |
| no rebuild in the first 7 s | 0.32, 0.36, 0.39 | 16 to 19 |
| no rebuild and no stored catch-up record in the first 7 s | 1.11, 1.47, 1.53 | 15 to 31 |

**Wrong guess.** The rebuild of payloads is not the cause: without it the rate was no higher. The cost comes with the copy of the records or with the vote that follows it. These runs do not tell the two apart.

**Why it stays open.** Only the last variant helped, and it just postpones the work. Until the disk votes, its set tolerates one failure less, which at 3 + 1 is none. That would trade some seconds of throughput for a longer risk of an outage.
