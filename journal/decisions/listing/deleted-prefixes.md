# Pages behind a deleted prefix

Problem: no page may take over 10 s after a flat prefix of 100 million keys was deleted. A page scanned every tombstone, and one without a token cannot end before its first key. Tombstones last a minute, or an hour while a disk is absent.

The rig is one set at 3+1, on a machine with load averages of 80 to 180. On 24 sets, 100 million keys are 4.2 million on each disk.

## Tombstones

| option | result |
| --- | --- |
| End a page empty after 8 s instead of 30 | Not built. Some clients take an empty page for the end, and V1 has no such page. |
| Longer scans | Not built. The time stays linear. |
| Skip wherever no disk of a quorum has a live record | Wrong. A tombstone on too few disks needs its write-back, or the object returns after a disk is lost. `TestWalksWriteBackAnUnstableTombstoneInADeletedPrefix` fails with this rule. |
| Also require equal digests on all of the quorum | One missed delete would end the skipping, and so would a purge, which disks run at their own pace. |
| **Require equal digests on `Q - P` and `2P + 1` disks, and count ranges at or below the floor as empty** | Kept. Where digests differ, the walker tries a sixteenth of the span, and then scans. |

Behind 8 million tombstones, pages without a token took 7.9 to 8.3 s, and 15.2 s with a delimiter. They now take 0.03 to 0.05 s. A long pass used to read one empty block for each 9,000 keys; an empty page now walks after 32 blocks, and a proxy forwards it after 3 s.

## Deletion markers

Wrong guess: that this was all, and that a scan which meets many of Pebble's deletion markers could request their compaction in time. While 8 million tombstones were purged, pages took up to 23 s. The purge replaces tombstones that a walk skips by markers that it must step over, and hedges repeated each such scan on all disks.

| option | result |
| --- | --- |
| Compact after an eighth of the records is purged, as before | Too late here, and never on a dense disk, where the prefix is a tenth. |
| Keep the starts of emptied ranges, and seek past them | Not built. The gaps and the iterator would need one snapshot. |
| A range deletion over each gap | Not built. It needs the committer to prove the gap empty. |
| **The digests report a range that has lost 65,536 records, and the purge waits for its compaction** | Kept, with the request by scans for markers of an earlier boot. |

With 4.2 million tombstones, pages that start in the prefix then took at most 2.7 s during the purge, in 16 rounds of five, and under 0.01 s afterwards. The two purges differ in size, so they do not isolate the change. This one took 160 s.

## During the deletion

With [100 million keys](../../measurements/hundred-million-keys.md), pages took up to 51 s while the deletes were running. The guess was that disks purge at different paces, and so have unequal digests.
That is one of four causes. `TestWalksSkipAPrefixDuringItsDeletion` builds each state on two sets at 3+1, with 6,000 deleted keys and walks of 120 records.

| state of the disks | why the walk scanned | walks before, without and with a delimiter | change |
| --- | --- | --- | --- |
| Two have purged every second tombstone, as after deletes by several clients or in random order. | A range has tombstones on both sides of the floor, so its digest depends on the purge. | 18, 36 | If no disk of the set has a live record, no digests are needed. |
| Two have purged all. | A purge merges ranges. On those disks one range spanned the prefix and the live keys beside it, so they reported no span. | 18, 36 | A disk reads the first range from its index. |
| One has purged the first half, and one is absent. | That disk's digest began with the later tombstones, while the others sent zero for the earlier ones. | 11, 20 | A second request ends where the shortest digest did. That also helps while deletes move the first live key. |
| One has missed the deletes. | It was in the quorum, and had the objects. | 7, at most 5 | The walker asks all disks, and takes any quorum. |

Each now takes at most 5 walks. The rule for all disks is safe for the reason that a write-back is: an object that was acknowledged or read is on `2P + 1` disks, and each of them has replaced it.

| option | result |
| --- | --- |
| Skip if `Q + 1` disks have no live record | Wrong. An object that was read is on only `2P + 1` disks, so each disk that has not answered may be one of them. |
| Ignore the disks outside the equal digests | Not built. It would tolerate 7 lagging disks of 16 instead of 4, but could miss an unconfirmed write that every quorum sees. |
| Digests that a purge leaves unchanged | Not built. A restart computes them from the index, which lacks the purged records. |

On real processes, one set at 3+1 had 2.5 million flat keys. Three clients deleted them at different paces, one node was paused for 30 of every 50 ms, and a first page was requested every 3 s.
Both builds ran at once, for 420 s, on a machine with a load average of about 200, and deleted about 700,000 keys each. The table has the pages from 200 s on. Its counts include the scans of healing.

| one run | pages | records scanned for a page: median, most | slowest page |
| --- | --- | --- | --- |
| before | 33 | 137,000 and 323,000, growing with the deletion | 3.9 s |
| after | 42 | 28,000 and 78,000, as in the first minute | 1.6 s |

One set at 12+4, with 500,000 keys, two such nodes and a purge interval of 15 s, was too small to separate the builds: its deletion took 33 s on 16 idle cores. In one run with 16 pages each, a page
scanned 103,000 records in the median and at most 284,000 before, and 76,000 and 185,000 after. The slowest took 0.78 and 0.62 s. One walk there reads up to 49,000 records where digests differ.
The run with 100 million keys was not repeated.

## Open

- A disk without digests skips nothing. Directly after a restart of all nodes, one page with a token ended empty after 30 s.
- If a disk is absent or still has the objects, and the others have purged different parts of ranges that also hold later tombstones, a walk scans those ranges.
- Keys were deleted in ascending order. A purge in random order leaves markers between the remaining tombstones, and was not measured.
