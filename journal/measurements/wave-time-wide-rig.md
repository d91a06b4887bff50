# The grid on 480 machines

## The question

Does the grid remove the slow first seconds of a wave of 1,000 direct listers, and does the wave survive 2% of failed nodes? On one machine, 256 nodes share a few cores and a network without delay,
so every deadline is missed or none. The issue is the start of a wave on hundreds of separate cores. 480 one-core servers and 20 clients are the most that are available, and the size at which 0.3.2 had pages of 10 to 16 s.

## Method

Commit cf8e318f, in 30 sets of 12+4, with 1 million objects, 1,000 direct listers, 3,000 writes a second and a cold cache. One run of each column, with no violation.
The machines and the scripts are those of [the full rig](wave-time-full-rig.md). All nodes were restarted about 30 s before the first wave; half were ready after 3 s, and the last after 7 s.
In the second wave, 5 nodes were killed and 5 paused for good, about 12 s after its start. The listers gave up on a paused node after 8 s.

## The table

| | ceiling | wave | wave, 2% failed |
| --- | --- | --- | --- |
| **slowest pass** | 74.2 s | 75.9 s | 94.2 s |
| **median pass** | 54.9 s | 57.7 s: 1.05 times | 57.7 s |
| **limit**¹ | 52 s | 52 s | 52 s |
| first pages: half, 90%, last of the clients | 0.1, 0.2, 0.3 s | 1.2, 1.3, 1.5 s | 1.0, 1.2, 1.5 s |
| finished: half, 90%, last | 59, 64, 74 s | 65, 75, 76 s | 62, 76, 95 s |
| long tail | 10 s | 2 s | 19 s |
| a page: median, p99 | 55, 113 ms | 57, 132 ms | 58, 140 ms |
| slowest page at a healthy node | 0.39 s | 1.21 s | 1.43 s |
| first page p99 | 0.20 s | 1.02 s | 0.88 s |
| write p99 | | 175 ms | 180 ms |
| complete passes; acknowledged writes | 1,000 | 1,000; all but one² | 1,000; 99.4%, and the rest had gone to a failed node |
| clients: computing, kernel, taken by the host | 7, 36, 12% | 8, 34, 15% | 8, 34, 14% |
| clients: waiting for the network | 45% | 43% | 44% |
| servers: computing, kernel, taken by the host | 2, 6, 5% | 9, 20, 7% | 9, 20, 7% |
| servers: waiting for their disks; idle | 0; 87% | 3; 61% | 3; 61% |

1. 14.4 GB of XML for each client, at 274 MB/s, the best rate of any client's tunnel.
2. A connection ended without an answer. The cause was not traced.

The first wave had no fallback, and walked 182 times for about 111 blocks. The median node had 97 connections, and the highest 182.
The import before it ran with 24 PUTs in flight for each node, at about 66,000 a second and without an error. With 12 in flight, 0.3.2 had run out of retries.

## Why the last were last

The last client of each column lost 42 to 49% of its cores to its host. No server decided the end.

## What this does not show

The clients' tunnels limit this rig, so the servers were 61% idle, and a ratio near 1 is easier than on a faster network. 0.3.2 was measured on other machines, at 6+2, where the ceiling's median pass took 34 s:
its median pass was 1.32 to 1.37 times that, its slowest page 10 to 16 s, and its write p99 1.1 to 3.2 s. Nothing has run on 1,000 machines.
