# discards-12: a brief read error overwrote the last journal block

**Found by** an independent model that looked for discards of intact data.

**Symptom.** All nodes were killed just after an overwrite, and the last journal block failed to read for 1 s at the next start. The healthy cluster then returned the older value.

**Cause.** An unreadable block was read as zeros, taken for a torn write, and overwritten.

**Fix.** `journal.Check` reports an unreadable block on which a further write would depend. The disk is then withheld like one with a bad sector ([storage-10](storage-10.md)), but gives up only that write, not its index. In the same place, `Open` removed a segment if both its header and the link to it were damaged; it now reports the loss.

**Tried and rejected.** The prototype overwrote the block after 30 s whatever the set said, so a longer fault still lost the write.

**Tests.** `TestTransientReadErrorKeepsTheLastJournalBlock`, `TestRecoveryGivesUpOnlyAnUnreadableLastWrite` and `TestDamagedLinkAndHeaderAreNoTornWrite`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** If a power loss leaves that block unreadable on more than P disks, the set needs `recover --confirm`. On fewer, each waits for 30 s. A torn block that is readable needs neither.
