# suspects-10: damage in the last write before a kill revived the overwritten value

**Found by** an independent model that tested suspected bugs.

**Symptom.** All nodes were killed 20 ms after an overwrite, and one bit of that journal entry was flipped on each disk. The healthy cluster returned the old value.

**Cause.** Until a later frame proves its sync, a damaged last frame looks like a torn write, so each disk dropped it and voted as complete.

**Fix.** A [sync mark](../restore/suspects-11.md) beyond a damaged end proves that the write had been synced. The disk then counts as an older copy. Within parity its catch-up restores the write. Beyond it, the set answers 503 until `recover --confirm`.

**Tried and rejected.** Distrusting every damaged end would need an operator after a power loss that tears more than P writes. Writing each frame twice would double the journal's writes, and change its format. Neither was built.

**Tests.** `TestDamagedLastWriteOnAllDisksNeedsARecovery`. The script that showed the bug held in 3 of 3 runs on the fix.

## After a power loss

The marks left such damage undetected after a power loss, which loses them, and after a kill within about 5 ms.

**Fix.** A disk answers a commit or a write-back only after its next write to the journal. On a busy disk that is the next batch, and otherwise an end mark. No acknowledged record is then in the last frame, so its damage is a detected loss, and the disk is withheld.

**Two mistakes on the way.** With that change alone, a recovery of the test's four disks kept no record at all, where it had lost one write before. A recovery and its dry run now erase an end mark that alone proves a loss, and keep the disk as an older copy. In 27 of 80 runs one disk still lost its index, because it had started a new segment instead of writing the mark.

**Tests.** `TestDamageInAnAcknowledgedRecordIsNoTornWrite` fails without the fix, and so does the case without marks of the test above. The script held in 3 of 3 runs.

**Cost.** Up to one more sync for each batch with a record. The table has PUTs a second in the first 4 s of `shardwalk bench import --puts-per-node C --duration 5s`, on 16 nodes with one set of 12+4. Both builds ran alternately on one VM with 32 AMD EPYC cores.

| storage, C | before | after | ratio of medians |
| --- | --- | --- | --- |
| tmpfs, 2 | 7,174; 8,207; 8,183 | 7,727; 8,149; 8,030 | 0.98 |
| tmpfs, 128 | 21,059; 27,630; 29,036 | 25,271; 27,063; 26,627 | 0.96 |
| the VM's disk, 2 | 4,335; 4,569; 4,628 | 3,956; 4,135; 4,057 | 0.89 |
| the VM's disk, 128 | 21,598; 22,226; 22,279 | 21,107; 22,162; 22,654 | 1.00 |

Slow drives were not measured. There a lone PUT waits for three syncs instead of two.
