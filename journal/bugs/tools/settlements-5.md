# settlements-5: `sync` hashed a seeded destination on an overlay in every run

**Found** by an independent model's test of the fix of [rechecks-6](rechecks-6.md).

**How it showed.** Each of four runs read all 20 MiB of an unchanged destination.

**Cause.** A file on an untrusted file system never counted as settled, so a comparison saved no record. A copy saved one on any file system.

**Fix.** Trust is required only of the source. A destination's file is settled by its age, on any file system.

**Test.** `TestSeededDestinationIsHashedOnceOnAnyFileSystem` fails without the fix. The script held in 3 of 3 runs: the second run reads 17 KB instead of 21 MB.

**Cost.** A write to a seeded file of the destination that changes none of its times is missed, as it always was for a copied file.
