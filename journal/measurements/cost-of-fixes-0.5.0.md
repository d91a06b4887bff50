# What the first fixes after 0.4.0 cost in speed

**Question.** The fixes of ordering, healing and access touch the write path and the coordinator. Do a plain bucket's requests or the wave pay for them?

**Method.** An otherwise idle machine with 32 AMD EPYC cores; 16 nodes with 2 disks each on tmpfs, at 12+4. 8cd3a2d1 and the candidate ran alternately, three times each, with a new cluster and dataset for each run. No answer was wrong.

```sh
RIG_NODES=16 DISKS_PER_NODE=2 scripts/measure_targets.sh /dev/shm/rig -- "load --objects 500000 --concurrency 1024" \
  "wave --cold --duration 10s" "wave --cold --route proxied --duration 10s" "small-objects --concurrency 1024"
```

Rates are thousands a second, in the order of the runs. The ratio is that of the medians.

| step | 8cd3a2d1 | 99a31da9 | ratio | 8cd3a2d1, earlier | 319e2dea | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| load | 24.4, 27.3, 29.4 | 25.9, 27.8, 28.9 | 1.02 | 21.2, 26.7, 28.0 | 19.9, 23.7, 25.3 | 0.89 |
| wave | 37.5, 42.2, 41.9 | 40.1, 42.0, 44.2 | 1.00 | 37.8, 41.6, 39.8 | 33.8, 39.2, 37.8 | 0.95 |
| proxied wave | 25.8, 26.9, 30.6 | 25.4, 27.6, 29.7 | 1.02 | 27.9, 23.0, 26.5 | 23.9, 25.7, 24.3 | 0.92 |
| PUT | 24.6, 25.7, 29.0 | 22.6, 26.0, 27.8 | 1.01 | 24.3, 24.2, 25.9 | 22.6, 21.8, 23.7 | 0.93 |
| GET | 23.0, 27.6, 32.0 | 27.5, 27.8, 31.0 | 1.01 | 25.0, 23.9, 24.7 | 22.0, 23.2, 25.1 | 0.94 |
| DELETE | 21.6, 24.8, 25.0 | 22.4, 25.4, 25.3 | 1.02 | 24.4, 22.6, 21.7 | 22.3, 20.8, 21.8 | 0.97 |

**Result.** The later candidate is within the noise of 0.4.0. A node's peak memory during the load rose in both series, from 307 to 330 MiB to 358 to 382 MiB.

**Wrong guess:** that the earlier series showed a tenth more CPU time in the faster coordinator. GETs were slower by as much, and the host made the candidate's runs wait twice as long for their cores (44 to 148 s, against 27 to 59 s). A comparison of the healing commits alone showed no rise.

**Seen with both builds:** in most proxied waves and two direct ones, 300 to 900 pages fell back to a walk, and the disks scanned 4 to 10 times as many records. That is not traced.

Versioned writes do pay; their figures are with [the decisions on writes](../decisions/writes/README.md).

## After the speed work

b0a7c5f1 and 86e0b27a, alternately on an idle 32-core machine: 16 nodes with 4 disks on tmpfs, `bench load --objects 400000`, `wave --cold --duration 8s` and `scenario small-objects --objects 40000`. No run had a violation.

| thousands a second | before | after |
| --- | --- | --- |
| direct wave | 38.2, 37.2, 37.1 | 36.3, 36.1, 38.5 |
| PUT | 18.2, 18.3, 19.4 | 19.3, 18.2, 19.2 |
| GET | 28.4, 27.3, 29.1 | 28.7, 28.6, 29.5 |
| DELETE | 23.4, 24.2, 23.3 | 24.3, 23.7, 25.1 |

All ranges overlap.
