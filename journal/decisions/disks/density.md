# 16.7 million records on a disk

The second half of this entry has 42 million.

Problem: a billion objects on the full rig are 41.7 million records on each disk, and nothing had been measured above 1.67 million. The targets for ten times that: a page and a write cost at most 1.5x, and an emptied disk heals in 15 minutes.

**Method.** `scripts/measure_density.sh`: 4 nodes with one disk each at 3+1, objects of about 64 bytes, all on one virtual drive. One cgroup gave the four nodes 3 GiB. Their own memory took 2.5 GB of that, which left 0.6 GB of page cache for 5.6 GB of tables. They ran on 8 cores of a machine whose load average was 240 to 440, so times are pessimistic and CPU times vary by a quarter between runs.

## What broke

| finding | change | effect |
| --- | --- | --- |
| The rebuild limit counted an object as 32 KiB: 34 minutes. | It counts 4 KiB. | None by itself: the rebuild was then limited by CPU. |
| The load fell from 15,000 to 3,000 PUTs a second. Disks above 8.4 million records had no key filter, and lookups of new keys took half of a node's CPU, all in the committer. | The filter is bounded in bytes, by the disk's share of the cache size. | Lookups fell to 2%, and the last 5 million objects loaded at 8,900 a second. |
| A rebuild goes by write id, and looked up each record twice, serially and at random. The catch-up searched the list of missing payloads for each new record. | That list has a copy of the record, and a new record is not searched in it. | The catch-up of 1.67 million records took 26 s instead of 45 s, under different loads. |
| Each object cost a call, a goroutine and an iterator on every disk of its set: 93 us on the healing node and 45 us on each source, at 11,500 objects a second. | Objects of up to 16 KiB are read 128 at a time, and 512 are in flight instead of 128. | 1.67 million objects voted after 15 s and were healed after 51 s, at a higher CPU priority and without the memory limit. |

Wrong guess: that the limit was the only obstacle to healing. Rebuilding in key order would also have avoided the lookups, but it would make every source read its payload log at random, so it was not built.

## Results

| | 1.67 million | 16.7 million | ratio |
| --- | --- | --- | --- |
| cold pass: CPU ms a page | 2.40 | 3.54 | 1.48 |
| cold pass: pages a second | 892 | 802 | 0.90 |
| fresh walks: CPU ms a page | 4.06 | 3.74 | 0.92 |
| CPU ms a write in consecutive steps of 25 s after a start, first run | 1.02, 1.01 | 1.24, 2.05 | 1.62 |
| the same, second run | 1.24, 1.26, 1.28 | 1.18, 1.93, 1.15 | 1.12 |
| write p99, ms, first run | 57, 67 | 454, 213 | |
| the same, second run | 624, 65, 51 | 1,637, 449, 354 | |
| an emptied disk votes, and is healed, after | | 183 s, 871 s | |

Pages meet the target, and healing barely does, in one run each. Writes meet it except in the second step. A profile of that step showed two scans of the whole index, by the build of the key filter and by the payload collector, which took two thirds of the node's CPU. The first runs after a start, and the second after garbage of a sixteenth of the log. The write p99 is 3 to 8 times that of the sparse disks. The likely cause is that the committer waits for the drive when it looks up an old record or splits a digest range; that was not isolated.

Not measured: 12+4, healing under client load, and more than 16.7 million records. A node's resident memory reached 660 MiB against a soft limit of 480 MiB. The digests and the filter of such a disk take about 45 MB each.

# 42 million records on a disk

Problem: a billion objects on 48 nodes. Reading the code found these fixed limits.

| limit | what happened beyond it | now |
| --- | --- | --- |
| Range digests within the disk's cache share: 11 million records | Dropped until the next start, so 12 disks scanned for each walk. | Half the bytes, and [levels](../listing/range-digests.md#levels). |
| A key filter of at least 8 bits a key: 33 million records | Dropped. Near the limit, false positives also started a useless rebuild every 160,000 misses. | Fewer probes with fewer bits: under 8% false positives at 6 bits. It is rebuilt only if it would gain a quarter. |
| 128 boundary windows on a node | By reading, 200 positions in one bucket evict each other. | 1,024. They still expire after 10 s. |
| 2 GiB of blocks kept by an exact pass: 80 million keys | A lost watch ended in an inexact pass. | As much as remains free in `TMPDIR`. |
| A memory limit of 1.5 GiB on any machine | On machines of 16 GB, full caches left a live heap of 1.15 GB. Garbage collection took 25 to 33% of the CPU, and an import ran at 20,000 PUTs a second instead of 52,000. | Three eighths of the machine, with caches that grow by the square root. Its gain was not measured. |
| Saved blocks for 400 million objects | Wrong: that is the memory tier, or the setting of `dev`. The default of 4 GiB holds about 3.4 billion on 48 nodes, and a miss costs one walk. | Unchanged. |

An exact pass of 111,000 blocks needs nothing else, by reading. It holds one watch and no block proofs, each call renews that watch, and its grant does not expire. A feed keeps 30 s of 10,000 writes a second in three groups, and the watch reads it twice a second, independently of the output. Its 9 million changes are 430 sorted runs. `sync` sorts in `TMPDIR`, and has no limit on keys.

**Method.** A generator (`TestWriteDenseDisks`) writes real records and payloads through each stopped disk's committer, in key order: 42 million in 14 minutes. That leaves fewer overlapping tables than a scattered load would. Only the first 4 million objects had shards. No cgroup capped the memory. Instead the dense cluster's tables were evicted from the page cache once a second. [The manual](../../../docs/reference/scale.md#42-million-objects-on-each-disk) has the results. The machine was saturated by other work throughout.

| CPU ms of all four nodes, both clusters at once | 2.1 million | 42 million |
| --- | --- | --- |
| cold page | 3.40, 2.77, 3.22 | 4.66, 3.79, 3.87 |
| PUT of a new key | 0.80, 0.72, 0.71, 0.58, 0.60 | 0.81, 0.74, 0.66, 0.60, 0.57 |
| the same during the start scan | 0.79, 0.65, 0.70, 0.71, 0.68 | 0.92, 1.00, 0.99, 1.06, 0.98 |
| its p99 then, ms | 491, 124, 120, 80, 68 | 496, 463, 423, 132, 131 |

**Overwrites of random keys miss the target.** The committer looked up each old record by itself, and waited for the drive each time: the dense set took 750 of 2,000 a second, and the sparse one 1,870. A batch now reads the rest of its records in parallel once one lookup has taken 200 us. In the only later run that was not limited by the machine alone, the dense set took 1,130 and the sparse one 1,560, at 2.3 times the CPU. A third of a lookup was the index block of 64 KiB, which no longer fits the cache. With 8 KiB, an overwrite cost 1.11 and 1.11 ms against 1.16 and 1.27, on 2.1 million records with a cache of 2 MiB. The dense tables were not written again with that size.

**The start scan** yields to clients, but for at most 20 ms in each 8,192 records, because writes are dearer without its filter. Its effect on p99 was not isolated, and the target of 2x was missed in two of five windows, and in two of three at a load average of 350.

**Catch-up by comparison is linear.** A disk whose peers' journals no longer reach back compares all records: 263 s here, with all four at once. The range digests could skip equal ranges; that was not built. An emptied disk copied 45,000 records a second, at 36 us of its CPU each, and was stopped at 17.5 million. The 45 minutes in the manual add the rebuild rate of the first section.

**`ls`.** Resident memory rose from 900 to 1,141 MiB during a pass over 42 million keys, and the live heap of another from 320 to 430 MB. The Parquet writer alone keeps 10 KB for each row group, 4 MB there. The rest is probably pooled batches that grow to the largest block, which is bounded; that was not confirmed.
