# What the fixes of 0.3.0 cost

Commit e9d423d and commit cc75de0, which has most of the fixes, ran alternately three times on a VM with 32 AMD EPYC cores: 48 nodes, 24 sets of 12+4, tmpfs.
No run had an error or a violation. The host withheld much CPU time during the first run of each.

```sh
scripts/measure_targets.sh /dev/shm/rig -- "load --objects 400000 --concurrency 1024" "wave --cold --duration 6s" \
  "wave --cold --route proxied --duration 6s" "small-objects --objects 60000 --concurrency 1024"
```

| requests or pages a second | e9d423d | cc75de0 | ratio of medians |
| --- | --- | --- | --- |
| direct wave | 11,481; 25,965; 27,994 | 14,152; 25,844; 29,247 | 1.00 |
| proxied wave | 16,295; 24,791; 25,666 | 11,037; 25,986; 26,289 | 1.05 |
| PUT | 12,624; 20,412; 19,975 | 9,997; 18,802; 19,847 | 0.94 |
| GET | 17,197; 26,095; 26,453 | 11,252; 24,993; 27,060 | 0.96 |
| DELETE | 14,351; 23,988; 24,222 | 20,610; 22,455; 22,996 | 0.94 |

Multipart uploads, large objects, moves and `ls` were not timed. Each bug's entry has its cost in availability and formats.
