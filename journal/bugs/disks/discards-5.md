# discards-5: a start without the identity files discarded the index

**Found by** an independent model that looked for discards of intact data.

**Symptom.** The two identity files were absent during one start of all nodes. Every disk started blank without a log line, and the set was lost.

**Cause.** A directory without an identity counted as blank, and its index as of unknown origin, although that index names its cluster and disk. `init --format` accepted such a directory too.

**Fix.** `readIndexIdentity` opens the index read-only, and the identity is written again from it. An index of another cluster or a later format is refused. An unreadable one is withheld ([storage-10](storage-10.md)). `Format` refuses any index that was ever opened.

**Tests.** `TestIdentityIsRestoredFromTheIndex`; `TestInterruptedFormatCanBeRepeated` keeps what `Format` allowed before. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** A directory with another cluster's index and no identity must now be emptied by an operator.
