# Payloads that outlive their index

**Problems.** Each was reproduced on a 3+1 cluster of four local nodes.

| fault | 0.2.0 | now |
| --- | --- | --- |
| One disk's payload files fail with `EACCES` or `EIO`; another disk is then replaced | 261 and 265 of 300 objects unreadable | repaired before the replacement; 0 |
| One disk destroyed, one bit flipped in a table of another; `recover --delete-lost` | 100 of 300 objects deleted | 0 |
| The same bit in `OPTIONS` | 100 deleted | no recovery needed |
| One bit in the index of a 256 MiB disk that is about 55% or 72% full | not healed after 120 s | healed; 58% and 74% full |
| 32,000 empty objects with 1,500 bytes of metadata are deleted | 46.8 MiB of log stay | 0.0 MiB |

The payload log lay in the index's directory and had no structure, so it was quarantined with the index, where it was useless and kept its space.
A failed read was answered as "no payload", which readers do not report, because a disk that missed a write says the same.

## Finding payloads without the index

| option | verdict |
| --- | --- |
| Read the locations from the intact blocks of the damaged tables | Not built. One block holds hundreds of locations, and a deleted table all of them. |
| Use only the checksums of 0.2.0, which are bound to the write id | Costs no space, and serves old files. A header has only 32 bits, so among 10 million payloads one lookup in 400 meets another's header. The shard's 64 bits reject that, but an empty or large object has no inline shard. Data that looks like headers inflates the index during the salvage. |
| Rewrite 0.2.0's files with frames after the upgrade | Not built. It does nothing for damage that precedes the upgrade. |
| A frame with the write id, the sizes and a checksum | Chosen for new payloads. The checksum covers the content, so a torn relocation never hides the intact original. |

The cost of frames, from alternating runs on tmpfs with 4 cores of a busy AMD EPYC, as median (range):

| benchmark | before | after |
| --- | --- | --- |
| `BenchmarkPut`, CPU µs, groups of 1; 5 runs | 45.8 (43.2 to 49.2) | 44.4 (43.3 to 47.1) |
| groups of 8 | 25.2 (22.8 to 26.2) | 25.7 (23.6 to 26.6) |
| groups of 64 | 18.6 (16.0 to 21.2) | 19.9 (16.1 to 20.2) |
| `BenchmarkWriteCost`, shards of 136 bytes: stored bytes for each object; 3 runs | 369 | 394 |
| bytes written for each PUT | 939 | 984 |
| the same with shards of 17 KiB, including the copy of the last sector | 21,532 | 22,064 |

With the indexes of two disks damaged and a third disk destroyed, all 4,900 objects that 0.2.0 had written survived: random bytes, zeros and integer arrays, with metadata and checksums.
So did those of 0.1.0, once their payloads had moved from the index to the log. A disk that 0.2.0 had left unable to heal was ready 3 s after the upgrade.

The log alone is not enough: after a kill, only the journal has the last payloads. Its files are therefore adopted and scanned too.
The first attempt lost every payload that spanned two of its blocks, because each block has a header.

## Using them

- **Trust a salvaged payload, or rebuild it?** Trust would save the network traffic. But a frame's checksum proves only what this disk was given, and a relocation gives damaged bytes a new frame.
  A rebuild that keeps an equal copy verifies end to end, and needs no second path for shard files and prepares.
- **The scan runs in the background** after 2 s. It took 9.6 s for a million payloads, so a large disk would delay its node's start. Meanwhile "not found" is a refusal, or a recovery would delete intact objects.
- **`disk replace` salvages too.** No check can know of damage that nothing has read yet, short of a scrub of the whole set. Keeping the shards makes the replacement safe without one.

## Failed reads

Reports by readers would have needed a change in each of six paths, and the collector and exports know no key. The disk now queues the file itself. Healing reads the file's
other payloads, and scans the records once for their keys. The queue is in memory; each start probes a sample of the files instead.

An I/O error has its own code. Healing treats it as damage, but a recovery does not delete on its evidence: a `chmod` may bring the shard back.

An append continues in the sector in which synced payloads end, and a power loss can destroy that sector. Padding would waste 2 KiB for each sync, up to a sixth of a 12 KiB shard.
A copy of the partial sector in the journal and the checkpoint takes no lasting space.

## Deleted metadata

A delete estimates its garbage from the record, which does not tell the size of the metadata, and only the estimate started a measurement. An exact count would add an index lookup to
each delete and overwrite, and would not free what 0.2.0 had leaked. The collector now also measures after a start, and periodically while the estimate changes. A measurement took 0.29 s for a million objects,
and the interval grew by 100 s for each million, until [small-writes.md](../writes/small-writes.md) raised that. The 8.7 MiB that 0.2.0 had leaked in a test were free 15 s after the upgrade.

## What is left

- Damage in a table still costs all records of the disk, which catch-up restores.
- [The review](../../reviews/review-payload-repair.md) has the later corrections.
