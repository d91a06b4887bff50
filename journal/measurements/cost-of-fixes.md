# What the fixes of 0.3.0 and 0.3.1 cost

## 0.3.0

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

## 0.3.1

Commit 7f2c0a9 lacks only the last few small fixes. It ran in the same way, without an error or a violation.

| requests or pages a second | e9d423d | 7f2c0a9 | ratio of medians |
| --- | --- | --- | --- |
| direct wave | 20,408; 26,365; 25,799 | 22,153; 25,571; 26,159 | 0.99 |
| proxied wave | 19,583; 24,554; 24,859 | 19,633; 22,387; 22,333 | 0.91 |
| PUT | 15,242; 20,661; 19,817 | 16,266; 18,400; 19,218 | 0.93 |
| GET | 21,128; 28,157; 27,028 | 22,623; 27,101; 27,061 | 1.00 |
| DELETE | 20,944; 24,347; 23,521 | 20,464; 20,959; 21,637 | 0.89 |

Commit 5fa2ad3 has the later fixes and disk version 4. The host withheld CPU time during the first three runs, so the ratios of the medians flatter it. No run had an error or a violation.

| requests or pages a second | e9d423d | 5fa2ad3 | ratio of medians | ratio in the third pair |
| --- | --- | --- | --- | --- |
| direct wave | 19,254; 23,356; 27,539 | 21,759; 26,052; 25,521 | 1.09 | 0.93 |
| proxied wave | 18,925; 20,672; 26,345 | 19,803; 23,063; 22,641 | 1.10 | 0.86 |
| PUT | 14,919; 18,399; 20,865 | 14,706; 18,713; 19,271 | 1.02 | 0.92 |
| GET | 20,743; 23,977; 28,563 | 23,098; 26,001; 29,141 | 1.08 | 1.02 |
| DELETE | 19,167; 21,932; 24,763 | 18,639; 22,263; 22,290 | 1.02 | 0.90 |

Commit 1f15285 has the fixes of 0.3.2. No run had an error or a violation. The first run of e9d423d and the second of 1f15285 waited twice as long for the host's CPU as the others.

| requests or pages a second | e9d423d | 1f15285 | ratio of medians |
| --- | --- | --- | --- |
| direct wave | 20,940; 24,087; 23,571 | 21,981; 24,853; 24,687 | 1.05 |
| proxied wave | 20,267; 23,619; 23,478 | 19,639; 21,030; 20,811 | 0.89 |
| PUT | 15,199; 18,462; 19,244 | 16,096; 17,131; 17,249 | 0.93 |
| GET | 20,927; 25,640; 25,089 | 22,718; 24,886; 26,588 | 0.99 |
| DELETE | 18,781; 21,406; 23,523 | 19,331; 20,510; 20,859 | 0.96 |

The earlier commit e215b45 ran likewise, and then with waves of 10 s over 200,000 objects beside `bench import --tiny`. No run had an error or a violation.
The host withheld much CPU time during the first two pairs, so only the third is comparable. The ratios of the medians range from 0.89 to 2.12, and mean nothing.

| requests or pages a second | e9d423d | e215b45 | ratio in the third pair |
| --- | --- | --- | --- |
| direct wave | 5,690; 15,089; 23,585 | 12,293; 18,796; 25,916 | 1.10 |
| proxied wave | 9,395; 8,273; 22,692 | 7,715; 12,676; 22,080 | 0.97 |
| direct wave beside an import | 13,452; 6,710; 14,088 | 9,598; 12,003; 13,211 | 0.94 |
| proxied wave beside an import | 7,380; 5,535; 11,010 | 6,480; 10,087; 9,616 | 0.87 |
| PUT | 8,644; 8,538; 18,508 | 10,534; 15,013; 18,618 | 1.01 |
| GET | 9,089; 7,667; 22,639 | 13,804; 19,268; 26,658 | 1.18 |
| DELETE | 17,186; 7,262; 20,741 | 7,026; 18,395; 23,477 | 1.13 |

That commit lacks the additional sync of [suspects-10](../bugs/disks/suspects-10.md). With syncs of 40 ms, an independent model measured 26% fewer PUTs a second for a single client.

## The first features of 0.4.0

2617c81 has tickets, conditional writes, state directories, bucket settings and watches. It ran alternately with d802bf2 on an otherwise idle machine with 32 AMD EPYC cores, 48 nodes x 8 disks on tmpfs. Every answer was checked.

```sh
scripts/measure_targets.sh /dev/shm/rig -- "load --objects 1000000 --concurrency 1024" "wave --duration 3s" "wave --cold" "wave --cold --route proxied" \
  "small-objects --objects 100000 --concurrency 1024" "proxy small-objects --objects 40000 --concurrency 256"
```

| requests or pages a second | d802bf2 | 2617c81 | ratio of medians |
| --- | --- | --- | --- |
| direct wave | 22,719; 25,434; 29,608 | 25,914; 25,074; 30,684 | 1.02 |
| proxied wave | 20,806; 22,513; 24,954 | 22,999; 23,252; 26,984 | 1.03 |
| PUT | 16,734; 18,764; 20,149 | 18,843; 19,037; 21,994 | 1.01 |
| GET | 21,893; 24,359; 28,419 | 24,698; 26,448; 30,767 | 1.09 |
| DELETE | 17,551; 18,621; 22,217 | 19,909; 20,736; 24,595 | 1.11 |
| PUT through a proxy | 7,833; 8,178; 9,234 | 7,666; 7,654; 8,721 | 0.94 |
| DELETE through a proxy | 8,513; 10,059; 11,316 | 9,347; 9,968; 10,342 | 0.99 |

The machine grew faster from run to run, and the newer build always ran second, so no ratio above 1 is a gain: GET did not change, and shows 1.09. Against that, a ticket costs a proxied PUT
6 to 14% of its rate at 12+4. At 3+1, where the write itself is cheaper, it cost [1.3 times the CPU time](../decisions/writes/tickets.md).
