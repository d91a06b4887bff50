# Linked shard files are as verified, and as repairable, as their sources

## Problem

An archival, a promotion, a completion and a reproposal hard-link shard files, unread, into a write with a new id and mostly a new key. Everything that knew about a file knew it by its write id or its key, so the knowledge stayed behind.
An independent model's test of 0.4.0 lost versions in three ways: [a scrub](../../bugs/disks/shards-1.md), [a report of a read](../../bugs/disks/shards-3.md) and [the verification of a move](../../bugs/growth/procedures-2.md). Reading found a fourth: the search of `recover` and `restore` did not list a lost object that was archived behind its cursor.
No random schedule had found any. They flip single bits in random files, and then wait for two whole scrubs of an idle cluster.

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Verify every link in the background. | It reads each completed upload and each archived version a second time, for ever. A download that outlasts its record still reports a write that is gone. |
| Refuse to link a source that has a pending report, or that a move has not verified. | The report can arrive after the link. A refused link is encoded again with the most parity, so each large overwrite during a verification of days would rewrite its object, and keep it larger. |
| Queue links only while a pass runs. | It fixes the passes, and not the reports. The move could still not repair the file: the old disks have it under another write id. |
| Scan in the order of write ids, since a link is newer than its source. | Ids come from the clocks of gateways, the scan would chase the clients, and nothing maps an id to its key. |
| Follow the change log during the pass. | A scrub takes days and outlasts restarts; the log does neither. |
| On a report, check the other records of its key. | Bad sectors and the stored backlog have only write ids, and a key can have thousands of versions. |
| **Record the links on the disk.** | |

## The design

The batch of a prepare writes its links to the keyspace `l`: for the write its key and sources, and for each source its targets. Four rules use them.

1. A pass ends with every recorded target, up to the highest id at that time. Any later link has a source that was verified, or is among those, so the pass ends under any load.
2. A check that finds its payload dropped checks its targets.
3. The batch that marks a payload as missing marks its targets, without a read. A crash cannot separate them. A needless mark costs one rebuild.
4. In a handoff, a read of the old disks falls back to the source's id. The child's disks supply the sources, so one that missed the link can still use them.

A link is pruned, each minute, unless it is on a path between two writes that have files. A download keeps its files, and so its links. Nothing is pruned during a scrub, a handoff, a pending report or a search.
An empty keyspace is valid, so the disk format keeps its version. A scrub that 0.4.0 had begun starts over.

Links are not followed backwards. A source that outlives its link is a hidden entry, which the next archival replaces, or a head whose write has failed. A rebuild in place repairs both, and a pass reads each anyway.

Inline payloads need no rule: their copy is decoded from verified shards and encoded again. `TestArchivalLeavesInlineDamageBehind` pins that.

## Wrong guesses

- **"A link whose source is gone when its prepare is applied is suspect."** That is safe, but on a slow disk the next head's commit regularly overtakes the prepare, and each archival would then cost a rebuild. It is suspect only if a check has run in between, which a counter shows.
- **That counter was an atomic.** A prepare could read it after a mark had been applied and before the index showed it, and then trust the file. It is now in the view, which is published with the index.
- **"Verifying the link is enough for a move."** The broken variant without rule 4 finds the damage, and then never ends its handoff.
- **"A promotion needs the rule as much as an archival."** Its scripted cases pass on 0.4.0, because the hidden entry shares the inode and is repaired in place.

## Twins in a rebuild or a move

A promoted version is a head and a hidden entry with the same files, and [was written twice](../../bugs/disks/shards-4.md). Deleting the entry would remove the cause. But a page of versions reads heads and entries at different times, and relies on the entry, so no delay is provably long enough. The second twin therefore links the files of the first.
It first verifies them with its own header: checksums are bound to the segment's seed, so that proves both that they are the same bytes and that they are intact. Linking first and verifying afterwards was rejected: after a crash in between, the retry would overwrite the twin's inode.
That link can reverse the true one, so [links can form a cycle](../../bugs/growth/records-1.md), and a file can have several sources.

## Measurements

| | 0.4.0 | now |
| --- | --- | --- |
| schedules of `TestBitRotSeeds` that fail | 11 of 12 | 0 of 30 |
| use of a replaced drive beside peers at 55%, after promotions | 94%, never healed | 55 to 56% |

The median versioned DELETE of 600 KB, from one client on 3+1, took 14.4, 16.5 and 15.8 ms before the commit that records links, and 12.1, 14.9 and 13.1 ms after it. The runs alternated on a loaded machine, so the cost is below that noise.
A pass reads what was linked while it ran, and each promoted version a second time. A link adds about 100 bytes to the index, and 65 more for each part of a completion.
