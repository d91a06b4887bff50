# The baseline

The baseline is commit 6308f90. It has the code of 6e377aa, the first that ran the wave with healing wired in. Later speed claims are measured against it.

Rig: one otherwise idle machine with 32 virtual AMD EPYC cores; 48 node processes with 8 disk directories each (24 sets of 12+4) on tmpfs; 2 million objects; 200 listers from a cold cache; 3,000 writes a second.

    shardwalk dev --data-dir DIR --nodes 48 --disks-per-node 8 --set-size 16 --parity 4
    shardwalk bench load --dev-dir DIR --concurrency 1024
    shardwalk bench wave --dev-dir DIR --cold --with-ceiling

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| slowest pass | 17.0 s | 17.1 s | 16.9 s |
| the ceiling's slowest pass | 8.93 s | 9.65 s | 9.27 s |
| ratio | 1.90 | 1.77 | 1.82 |
| pages a second | 23,538 | 23,268 | 23,675 |
| page p99 (ceiling) | 39.6 ms (16.3) | 38.1 ms (17.2) | 37.3 ms (16.8) |
| write p99 | 219 ms | 191 ms | 201 ms |
| server CPU for each page (ceiling) | 1.01 ms (0.24) | 1.01 ms (0.25) | 0.99 ms (0.24) |
| block walks for 400,000 pages | 239 | 240 | 246 |
| errors, violations | 0, 0 | 0, 0 | 0, 0 |

Every offered write was acknowledged. The load ran at 14,461 PUT/s. The bucket has about 220 blocks, so each was walked about once.
