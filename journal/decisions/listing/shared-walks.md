# Sharing fresh walks

Problem: a directory walk by 200 listers had pages of 2 to 5 s and a write p99 as long. One run lost 1.7% of its writes. A log of every step over 150 ms showed nearly all of the time in the first three seconds, in walks of the top two levels.

A root listing seeks past each of 100 projects on 288 disks: 29,000 seeks, and 200 to 300 ms of CPU. Every set must prove each gap between two prefixes empty, so the count cannot be lower. 200 of them occupy every core for seconds, and the disks' committers queue behind the scans. Real sync jobs all start at the root too.

Wrong guess: that hedges multiplied the load. 626 slow walks made 2,235 slow scans, where 1,878 are needed.

## Options

1. **Cache a rolled-up directory and revalidate it.** Not built: the root's range has every change of the bucket, and deleting the keys that stand for a prefix needs a new walk.
2. **Limit the concurrent scans of a disk.** Not built: it would protect the writes, but the pages would still take seconds.
3. **One node runs one walk of a directory at a time, and all requests that arrive meanwhile share the next.** Chosen. The walk begins after each request that uses it, so G4 needs no new argument. It starts at the lowest start of those requests; one that it does not reach waits for one more walk and then walks by itself. A start inside a common prefix shares only with the same start, because an earlier walk may skip the rest of that prefix.

It costs a lone request one more call beside about 38. Forced walks and fallbacks stay on their gateway.

## Measurements

48 nodes, 2 million objects, 200 listers, 3,000 writes a second.
`wave --cold --api directories --duration 5s`, at 2e11469 and its parent, alternately. Each run followed a restart and 3 s of warm-up.

| | before | shared |
| --- | --- | --- |
| pages a second | 30, 91, 93 | 7,463, 8,150, 8,081 |
| slowest page (ms) | 8,665, 5,303, 5,261 | 667, 716, 648 |
| write p99 (ms) | 7,732, 4,429, 4,429 | 260, 203, 191 |
| writes not acknowledged (%) | 27.9, 0.3, 1.9 | 0 |

Such short runs show mostly the start, and a restart is its worst case. A second run on the same processes gave 2,973 pages a second and a slowest page of 1.7 s before, and 6,629 and 0.9 s after.

The 200 first pages of a wave now need 6 to 10 walks. In one pair of runs their p99 fell from 147 to 67 ms.

Left: many concurrent listings of *different* large directories still scan without a limit.
