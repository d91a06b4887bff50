# Small writes: DELETE against 0.1.0

Problem: DELETE ran at 0.87x the rate of 0.1.0 ([targets-0.2.md](../../measurements/targets-0.2.md)). **The regression is traced but not removed: the rate is now 0.89x to 0.95x.**
The search found two other costs, which are gone: slow PUTs after a start, and a scan that all disks ran in the same second.

The first measurements were not kept. The figures in the messages of commits 5d6a547, 5abd611 and bcad941 come from them, and cannot be checked.
Everything below was measured afterwards, and the kept changes were timed only together.

## Method

48 nodes with 8 disks on tmpfs, a new 32-core AMD EPYC virtual machine for each comparison, and the newer build as the client of both.
Each build loaded 2 million objects. Then they ran alternately, each time from a restart:

```sh
SHARDWALK_SERVER=BUILD scripts/measure_targets.sh DIRECTORY -- \
  "small-objects --objects 15000 --concurrency 1024" "small-objects --objects 100000 --concurrency 1024"
```

Rows marked "first" are from the first step, whose phases last about a second. No run had an error.

| | 728e839 (0.1.0) | 5a15160 | ratios |
| --- | --- | --- | --- |
| DELETE/s | 25,101, 23,720, 24,889 | 23,751, 22,147, 22,102 | **0.95, 0.93, 0.89** |
| server CPU ms for each DELETE | 1.10, 1.17, 1.11 | 1.15, 1.25, 1.24 | |
| PUT/s | 22,617, 20,312, 21,182 | 22,959, 16,956, 21,150 | 1.02, 0.83, 1.00 |
| first DELETE/s | 28,719, 28,770, 27,440 | 27,737, 26,034, 24,974 | 0.97, 0.90, 0.91 |
| first PUT/s | 10,798, 9,901, 9,263 | 17,614, 17,160, 16,812 | 1.63, 1.73, 1.81 |

| | 4bc3111 | 5a15160 | ratios |
| --- | --- | --- | --- |
| DELETE/s | 23,699, 23,387, 23,936 | 23,357, 24,062, 22,944 | 0.99, 1.03, 0.96 |
| PUT/s | 21,466, 21,254, 22,355 | 22,842, 21,385, 19,850 | 1.06, 1.01, 0.89 |
| first PUT/s | 13,191, 13,169, 12,122 | 17,475, 17,748, 18,192 | **1.32, 1.35, 1.50** |
| HEAD/s | 25,964, 25,096, 25,038 | 29,985, 31,249, 29,081 | 1.15, 1.25, 1.16 |
| HEAD p99, ms | 201, 245, 247 | 70, 71, 77 | |

4bc3111 precedes the changes below, and also those to hedging and listings of the same time.

## Kept changes

| commit | change |
| --- | --- |
| 77c78ef | The protocol state records that no payload of format version 1 is left. Every start had scanned all payload locations for one. |
| 5d6a547 | The scan for the range digests also builds the key filter. New keys had cost a lookup each until a second scan had finished. |
| 5abd611 | The periodic measurement of garbage waits 1 to 2 ms for each record, by disk index, instead of 0.1 ms. |
| bcad941 | While deletes go on, a collection starts after new garbage of a quarter of the log, instead of a sixteenth. This benchmark deletes 5% of the log, and so does not time that. |

Wrong guess: that these scans had caused the regression. The measured release had neither the search nor the periodic measurement, and the DELETE rate did not change.
The old measurement was due 18 s after a start, which here is the HEAD phase. That is the likely cause of its p99; the phase was not profiled.

## Review

- The longer interval left the space of overwritten metadata unbounded for over 17 minutes on a disk with a million records, because the garbage estimate omits metadata.
  In a test, the log reached 8 times its live bytes. A growth of the log by 50 to 100% now starts a measurement too (5a15160), so the scans' cost stays proportional to the writes.
  Without growth, deleted metadata is still freed 10 to 20 times later than before. A full disk does not wait.
- A finished copy inherited the end of the search from its parent. No move copies into an index of version 1, so that could only cost a scan. Fixed.
- The key filter missed no key under commits, write-backs, catch-up and copies during its scan. A failed or cancelled scan publishes nothing.
- The migration lost and skipped no payload, with a crash before each write on disks of 0.1.0 and 0.2.0, or when the space ran out midway.

## The remaining difference

`perf record -g` of the DELETE phase, on 16 nodes with 8 disks, 400,000 objects and 4 cores of a shared machine. The CPU time varied by a third between runs, so only shares are usable.
These are from five profiles, as shares of the nodes' time outside purges, flushes and compactions:

| cost | share | in the profile of 0.1.0 |
| --- | --- | --- |
| the reservation table (I10), nearly all in map lookups | 3.1 to 3.6% | no |
| the check that the client still waits (I10) | 0.6 to 0.7% | no |
| updates of the range digests | 1.6 to 2.1% | no |
| the request log | 1.1 to 1.3% | no |
| the lookup of the replaced record | 21 to 25% | yes |

The first four add up to 7%, about the measured difference. [write-order.md](write-order.md) had measured 6% for I10. Snappy, which 0.1.0's profile lacks too, adds the equivalent of 2 to 3%.
Each of them pays for a guarantee or for a gain elsewhere.

Two designs were tried, and reverted:

| design | result |
| --- | --- |
| One Pebble iterator for up to 128 lookups of the committer, so that its tables stay open (556207b) | The lookups' share was 22.2, 20.7 and 20.9% against 24.6, 22.7 and 21.6%. With both builds on one loaded cluster of 48 nodes, DELETE/s was 20,367, 20,543, 19,042 and 15,258 against 19,376, 19,335, 18,703 and 19,532: 1.05x, 1.06x, 1.02x and 0.78x. The first DELETEs ran at 0.94x, 0.98x, 0.91x and 1.00x. That is no clear gain. An iterator also searches every level, and keeps obsolete tables on the drive. |
| Digest updates sorted by key, and applied early only if a range begins or ends (ab5b23c) | Their share was 1.8, 1.8 and 2.0% against 1.6, 2.1 and 1.8%, in the same profiles. The rate was not timed. |

One call for all the writes that a relay has for a node gained nothing either ([write-relay.md](write-relay.md#one-call-for-each-node)).

Not tried: a flat hash table for the reservations, which could save at most their 3%.
Not traced: 4 of the 28 long PUT and DELETE phases of 5a15160 and 556207b had a p99 of 320 to 370 ms and lost about a fifth of their rate. They include the 0.83x and the 0.78x above.
The compaction after the purge of an earlier run's tombstones is a guess.
