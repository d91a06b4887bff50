# Comparing all records by range digests

## Problem

48 machines with 8 disks each (24 sets of 12+4, 3.3 million records a disk) were stopped cleanly, one minute after an import of 50,000 PUTs a second.
After the start, 17 sets were unavailable for about 3 minutes, and the others for under 1 s. Every disk of those sets caught up by `method=scan`, and copied almost nothing.
Presumably their coordinators had fallen behind, so the stored cursors had been trimmed from the change logs.

Each of the 16 disks scanned all 16. A node served 427 million records, at 2 million a second. 70% of its CPU time went to index iteration, and most of the rest to sending the runs.
At 42 million records a disk, that would take about 40 minutes.

## Options

Only the last was built.

| option | result |
| --- | --- |
| A disk answers identical scans from one read | It still sends 16 runs. The readers start at different times, so it would have to keep many pages, and each stored record changes its state. |
| Sources send the digest of a run that they scan | It saves the transfer, and none of the 70%. |
| Skip ranges whose maintained digests are equal on all disks | It needs no scan at all. But equal records can still need a decision, such as those of an aborted write, and no real read would confirm a digest. |
| **Scan the own disk, and let the others send their [range digests](../listing/range-digests.md)** | Kept. Walks do the same. |

## Decision

The change is confined to how a page is read. A source whose maintained digest equals the one that the own disk computed from its index gets the own disk's run as its answer, with its own floor and boot.
The others are scanned. The code that decides (I5) sees the same pages as before.

- A digest reflects the last synced batch, whereas a scan may also see the batch in flight. That batch is after the source's registration, so it is behind the cursor that the catch-up stores.
- A catch-up first waits for its own disk's digests, which every start computes in one scan. Otherwise 16 plain scans would compete with that one. A source that has no digests yet sends its run.
- Where a digest differs, the own disk is scanned again with those sources. The call then has a latency by which to judge slow disks, as before.
- A blank or retired disk scanned all sources, until [a later change](bulk-catch-up.md). So does every comparison for its first page, and for records that are not objects, which have no digests.
- The coordinator's comparison reads its pages in the same way.

## Measurements

One local set of 12+4 on 16 processes, with 143,000 objects on tmpfs, on an oversubscribed machine with 32 cores. Both builds were patched to skip the change logs. They ran in turn, three times each.
The figures are sums over all nodes, from their start until all were ready.

| | scanned records, millions | CPU seconds |
| --- | --- | --- |
| before | 34.6, 34.6, 36.5 | 32.7, 44.5, 31.5 |
| after | 2.8, 4.1, 4.1 | 12.0, 14.8, 10.4 |
| a start that uses the change logs | 0.0 | 8.5, 5.8 |

One scan of each disk is 2.3 million records. The scan that computes the digests is not in the count, and is part of every start.
`TestRestartWithTrimmedCursorsScansEachDiskOnce` reproduces the trimmed cursors, and bounds the count.

## What remains

- A disk that differs in every page of 2,048 records is still scanned by all 15 others, and they wait for it. A few missed writes in each thousand suffice, if their keys are scattered.
- A set stays exposed until its coordinator has stored new cursors. After an overrun, a comparison starts at the current heads of the logs. If clients overrun those too, another follows.
  So the exposure ends at most two comparisons after the load does. That follows from the code, and its duration was not measured. A comparison of equal disks now scans one disk instead of 16.

[The full rig](../../measurements/full-rig-0.4.0.md#not-asked-a-restart-after-the-import) later had one such restart with this change: 126 s without service, against 279 s.
