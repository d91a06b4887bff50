# C20: the part lists of running downloads exceeded their slots (in part)

**Found by** a model that read the admission code for [C7](C7.md). Up to 576 transfers run at once, and none declares its part list.

**Cause.** A reader located all parts in advance, at 56 bytes each, besides the 24 of the decoded header: 800 KB for 10,000 parts.

**Fix.** It locates one part at a time. The remaining 240 KB fit into the 384 KiB that a slot covers. A memory pool for part lists was not built, because it would refuse ordinary parallel downloads.

**Test.** `TestOpenReaderHoldsNoCopyOfThePartList` measured 566,842 bytes for each reader without the fix. There is no script, and no known cost.

**Left.** A whole copy onto itself and a completion still locate every part. The 660 MiB of a node with 16.7 million records on a disk were not measured again.
`TestKnownBugNodeExceedsItsMemoryLimit` shows the same excess on a small scale: 169 to 181 MiB under a limit of 136 MiB, in three runs with 4,000 listers of long keys.

**Later.** The connections of those listers were the excess. A node now accepts one for every 96 KiB of its limit beyond 96 MiB. The peak fell from 207 MiB to 134 and 136,
and the test is now `TestNodeKeepsToItsMemoryLimit`. The dense disk was not measured again.
