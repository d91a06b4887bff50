# The catch-up of a blank disk

## Problem

On 48 servers with 40 million objects, an emptied node copied a third of its 13.3 million records in 115 s under the wave: 38,000 a second, or 6 minutes
until it voted. The target was 2 minutes, with pages at 0.8 of their rate.

## Where the time went

`scripts/measure_catch_up.py`: 16 nodes of 12+4 with 8 disks each on tmpfs, and 3.2 million objects whose write ids are scattered. The emptied node had 2 cores of an
AMD EPYC, the sources 3 and the client 1. `BenchmarkCatchUp` fills one disk with 1.67 million records, as on the 48 servers.

| for each record | before | after | least |
| --- | --- | --- | --- |
| reads of the sources' indexes, and copies on the network | 15.8 (1,240 bytes) | 1.2 | 1 |
| CPU of the sources, µs | 24 | 2.9 | 0.5, one scan |
| CPU of the emptied node, µs | 14.1 | 7.5 | |
| CPU of one disk with 1.67 million records, µs | 17.5 | 9.7, of which 7.2 before the vote | about 4.3: the committer and the flush |
| of that: compactions; committer; flushes | 6.2; 6.4; 1.8 | 3.2; 2.8; 1.5 | 0; 2.8; 1.5 |
| round trips and syncs for each page | 1 and 1 | 1 and 1 | |
| steps in progress beside saturating clients | 0.6 for the node | 0.6 for each core | |

- **The scheduler set the rate.** Under a wave the share stayed at its lowest: 27 s of steps in 45 s. At that share, the 48 servers' rate means 32 ms for a page.
- **The catch-up was its own reason to yield.** Its batches of 2,048 records counted as a slow drive.
- **A greater share alone could not meet the target.** 110,000 records a second at 17.5 µs are 2 of these cores, beside 15 scans of each record.
- **The list of missing payloads is most of the write cost.** Records arrive in key order, and their tables only move down. That list is ordered by write id, so each flush overlaps all of it.
- No shard is rebuilt before the vote, and nobody reads the blank disk's change log.

## Changes

One run each, on the rig above. Each row includes those before it.

| change | idle: vote, s | idle: CPU of the node; of the sources, s | under a wave: vote, s; page rate |
| --- | --- | --- | --- |
| none | 24.4 | 45; 76 | 54.5; 0.93 |
| one source sends a page, and the others its digest | 20.9 | 40; 12 | |
| a bulk load, whose syncs are not measured | 13.1 | 24; 9 | |
| a share for each core | | | 15.3; 0.85 |

The share was isolated only later, while other programs and the host took most of those cores: 31,000 records a second under the wave without it, and 52,000 with it.

**Digests.** The [comparison](comparison-by-digests.md) scanned its own disk, and then every source that differed. For a blank disk those are all. Now one disk of each group with
equal digests is scanned in the first round trip, by the groups of the last page. That one rule covers a blank disk, sources that lag together, and a coordinator whose own disk lags.
The decision (I5) sees the same pages as before, so the prediction affects only the cost.

A scan is now timed against digests that come from memory. So a late one is not given up at once: it is repeated beside another scan, under the old rule for slow disks.

**Bulk load.** [The manual](../../../docs/design/healing.md#bulk-loads) says what is postponed. Each disk draws its own limit of flushes, because those of a node fill at the same rate.
The buffer of a journal entry also survives between two large batches. It had been grown anew for each, which was over a third of all allocated bytes.

**Share.** With 1 scan in place of 15, a step costs mostly the emptied node, whose disks serve no client. Pages that most sources have read keep the share of a repair.

## Results

Three alternating runs on 32 cores: 2 million objects, 54 listers through a proxy, 1,000 writes a second, and 4 cores for the emptied node. No answer was wrong.

| | b0a7c5f1 | now |
| --- | --- | --- |
| records a second | 64,000, 82,000, 88,000 | 375,000, 363,000, 339,000 |
| page rate, over that before the node started | 0.88, 0.92, 0.96 | 0.88, 0.84, 0.94 |

An earlier series had 2 cores for the node, on a host that took about half of the CPU time. It ran 2.4 million objects, and neither build finished: the old in 45 s, the new in 18 s.
The old one had scanned for 40% to 70% of them. The page rates varied by a factor of three without any catch-up.

On 16 virtual machines with 4 cores each, 8.4 million objects, the wave and 820 writes a second, the node voted after **35 s: 240,000 records a second**, with pages at 0.93 to 0.95.
It used 2.3 cores: 40% in compactions, 26% in the committers and 20% in flushes. That is one run, and 55 s at the size of the 48 servers.

## Tried or considered

| option | result |
| --- | --- |
| `maxBulkSublevels` of 64, 128, or 256 without a draw, which postpones every compaction | 10.7, 10.6 and 9.3 µs before the vote, on a busier machine. The last leaves 8 disks with over 100 sublevels each to compact while they vote. Kept 64. |
| No initial choice of a source | Every attempt then scanned all sources for a second page, in two round trips. `TestScanOfACatchUpContinuesAfterItsSourcesRestart` failed. |
| Ingest sorted tables | Not built. It saves the journal and the memtable, about 3 µs, but not the compactions of the missing list. Tables would be ahead of the journal. |
| List the missing payloads only after the vote | Not built. It moves the cost, and needs a new disk version in which an absent payload proves nothing. |
| Read the next page during the store | Not built. Eight disks already overlap. Outside a step, the scheduler would not charge that read, and a comparison would not yield at all. |

A wrong guess: that the 15 copies were most of the emptied node's CPU time. They were an eighth.

## Checks

- Two broken variants, each caught in 10 of 10 runs by a test in the simulation's `blank_catch_up_test.go`. The scaled build starts a bulk load at 3 records.
- About 690 random schedules of six families in that build, from seed 7000, without a failure.
- The scripts of limits-2, backlogs-1, faults-3, histories-3, capacity-2, shards-4, drives-1 and recheck-4 held, in one run each.
  That of limits-1 was inconclusive twice, because 4 busy cores wrote only half of the objects that it requires. It served after 7.9 and 5.3 s, and listed at least the acknowledged count of keys.

## Cost

No format or message changes. After its vote, a disk answers walks by scans until it has its digests, and compacts up to 64 flushes at once. Beside saturating clients, an emptied node uses over half of its cores.

## What remains

- **The shards of small objects take far longer than the records.** The 16 machines rebuilt 15,000 a second under the wave, or 9 minutes with one disk of each set missing. On the idle rig above it took 437 s
  after the vote, at 7,300 a second, while the emptied node was mostly idle. All 15 sources look up and read each object, although 8 shards suffice, and a step has only 128 objects. That code is unchanged.
- After the vote, the coordinator compares all records at the share of a repair, because no peer has a cursor into the new log. That took up to 35 s on the 16 machines. The rebuild runs meanwhile, so it delays only the next purge.
- A move has its own copy, which this does not change. It was not timed.
