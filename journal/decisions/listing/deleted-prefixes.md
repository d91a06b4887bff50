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

## Open

- A disk without digests skips nothing. Directly after a restart of all nodes, one page with a token ended empty after 30 s.
- Keys were deleted in ascending order. A purge in random order leaves markers between the remaining tombstones, and was not measured.
