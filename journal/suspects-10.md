# suspects-10: damage in the last write before a kill revived the overwritten value

**Found by** an independent model that tested suspected bugs.

**Symptom.** All nodes were killed 20 ms after an overwrite, and one bit of that journal entry was flipped on each disk. The healthy cluster returned the old value.

**Cause.** Until a later frame proves its sync, a damaged last frame looks like a torn write, so each disk dropped it and voted as complete.

**Fix.** A [sync mark](suspects-11.md) beyond a damaged end proves that the write had been synced. The disk then counts as an older copy. Within parity its catch-up restores the write. Beyond it, the set answers 503 until `recover --confirm`.

**Tried and rejected.** Distrusting every damaged end would need an operator after a power loss that tears more than P writes. Writing each frame twice would double the journal's writes, and change its format. Neither was built.

**Tests.** `TestDamagedLastWriteOnAllDisksNeedsARecovery`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** That of the marks. Such damage stays undetected after a power loss, which loses the mark, and after a kill within about 5 ms of the write.
