# Listings that the wave does not show

Each shape has a `bench` scenario. The figures are single runs on 24 nodes with 4 disks (12 sets of 6+2), on 16 reserved cores. "Before" is release 0.1.0.

## A queue behind deleted keys

Every poll scanned all tombstones. Options:

1. **Serve it from blocks.** The deleted range is one empty block for each 9,000 keys, and a poll would revalidate them all.
2. **Range tombstones on the disks.** Not built: the quorum merge needs each key's version.
3. **Keep the walk's result and revalidate it.** Chosen. The node that runs a range's shared walks keeps the result from the second request on, and walks only its continuation when the queue's head has been consumed. A gateway remembers that the page passed many tombstones, and asks that node directly.

shared-walks.md rejected this for directories, because deleting the key that stands for a prefix needs a new walk. It does, but only from that key on, and other changes under the prefix are dropped.

`queue --objects 110000 --listers 100 --duration 2s`, with the cold walks included:

| server CPU for each poll (ms) | no deletes | behind 109,000 deletes |
| --- | --- | --- |
| no delimiter, before | 0.86 | 13.3 |
| no delimiter, after | 0.71 | 0.73 |
| delimiter, before | 0.80 | 30.1 |
| delimiter, after | 0.72 | 0.56 |

Left: the first two polls scan, and so does one after the feed had a gap, which happens when nobody lists while a disk stores more than 1,024 to 8,192 changes.

## The others

| shape | change | before | after |
| --- | --- | --- | --- |
| 2,000 small buckets at once | the queue of walks holds more than the S3 server admits | 12,140 failed attempts; slowest 3.0 s | none; 0.87 s |
| 60,000 keys of 1,024 bytes, 100 listers | a sample competes with fewer neighbors where front coding saves little; walks and readahead are bounded in bytes | slowest pass 10.3 s; largest node 506 MiB | 5.3 s; 428 MiB |
| two pages with `max-keys=1` | a pass gets an epoch and blocks only after 4 pages or about 560 keys | 65,920 records scanned | 289 |
| three passes over 3,000 directories of 50 keys | a page uses blocks only if the previous one passed at most 3; each walk's size follows from the yield of the last | 853,000, 240,000 and 240,000 records | 461,000, 148,000 and 0; in another run 218,000, 74,000 and 0 |

The first directory pass took no less time or CPU than before, because a seek costs more than a step. It cannot read much less than in the better run: every set must prove each gap between two directories empty, which is 213,000 records here.

## Refusals of owners with small caches, deleted

Commit e7caa2c last had them (block-size.md). They applied below 13 MiB of cache. With 700 KiB, no cache directory, 200,000 objects and 100 listers, alternately, on 16 reserved cores:

| | pages a second | block walks in 4 s |
| --- | --- | --- |
| with refusals | 11,130, 11,560, 11,640 | 97, 26, 96 |
| without | 7,783, 8,828, 8,476 | 394, 296, 318 |

So the deletion costs 27% when an owner has room for one block. No separate machine has so little memory.
