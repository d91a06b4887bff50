# Scheduler threads of nodes that share a machine

**Problem.** 48 nodes share 32 cores. In a mixed cluster (page-rendering.md), nodes with one scheduler thread used 0.74 to 0.83 of the CPU of
nodes with two. But one thread is slower whenever cores are free. One run each, two threads against one: a 1 GiB PUT took 1.12 and 2.12 s,
its GET 0.43 and 0.72 s, one lister got 1,613 and 1,201 pages/s, and small PUTs 26,600 and 24,600 a second.

**Built:** a node reads its threads' run-queue time every 200 ms, and lowers GOMAXPROCS to 1 while they wait for cores (commit 065aa37).
Cold waves on an idle machine, in turn; the ceiling's pass took 8.5 to 9.1 s:

| threads | slowest pass, s | page p99, ms | write p99, ms | server CPU, ms a page |
| --- | --- | --- | --- | --- |
| **2** | 15.5, 14.2, 14.4 | 36, 34, 34 | 209, 233, 233 | 0.81, 0.78, 0.79 |
| 1 | 15.1, 14.3, 14.6 | 35, 34, 37 | 293, 290, 368 | 0.74, 0.70, 0.74 |
| adaptive | 14.4, 14.6, 13.8 | 39, 40, 37 | 403, 491, 375 | 0.73, 0.77, 0.71 |
| 1, direct writes | 14.7, 14.5, 13.5 | 38, 39, 31 | 281, 391, 182 | 0.81, 0.80, 0.74 |

Rejected. The saved CPU shortens the pass by 3% at most, and write p99 nearly doubles, probably because a relay needs more than its node's share of a core.
The wait-to-run ratio also separates the cases badly: it was 0.4 to 1.1 beside one lister, and 0.7 to 3.9 in a wave.

Wrong guess: that on a real disk, syncs block the threads and more of them would help. With 4 threads the pass took 23.9, 24.2 and 22.7 s; with 2, 25.5, 21.5 and 20.5 s.

Huge pages for the heap, by `madvise` on a large allocation, gave 0.94 to 0.98 of a node's CPU, and nothing on a machine with fragmented memory.
Not kept: it depends on where the runtime places its heap, and it raises the resident memory of an idle node.
