# starts-1: an exhausted disk can fail to open after many starts (open)

**Found by** CI, in which `TestExhaustedDiskOpensAfterRepeatedStarts` failed once.

**Symptom.** The drive has no free byte, and each start follows a catch-up of long keys that was refused. Some start then finds no space for Pebble's `MANIFEST` or a temporary file, and the disk stays offline.

| series | failed |
| --- | --- |
| 30 starts, b0a7c5f1 | 2 of 398 |
| 30 starts, af8cc760 | 3 of 393 |
| 200 starts, af8cc760 | 8 of 70 |

So the [bulk catch-up](../../decisions/growth/bulk-catch-up.md) did not cause it. It is what remains of [drives-1](drives-1.md#repeated-starts).

**Cause.** Not found. Our guess is that a waiting flush sometimes takes the space that an open has freed, before the small ballast is refilled, so that the files for the next open run out.

**Test.** `TestKnownBugExhaustedDiskFailsToOpenAfterManyStarts`. The test of 30 starts is unchanged, so it fails in about 1 of 150 runs.
