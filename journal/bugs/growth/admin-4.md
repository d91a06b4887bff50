# admin-4: copies never collect their garbage

**Found by** an independent model that tested the operator's tools.

**Symptom.** A client overwrote 600 objects of 250 kB during a throttled move, on drives of 400 MB whose live shards need 50 MiB.
The drives filled, so that PUTs got 507 or the move stopped with "disk is full".

**Cause.** A copy applies every overwrite, but only a voting disk collected its payload log and compacted its index. Shard files were collected
only after a successful pass, and a full drive fails every pass.

**Fix.** Both loops also run on a copy, unless it is being salvaged. Shard files are collected before each pass, also during a pause.
That stays with the copier, because a collector beside it could delete the files of a throttled batch before they are stored.

**Test.** `TestCopyCollectsItsGarbage` fails without the fix. The script held in 3 of 3 runs.

**Cost.** A copy relocates payloads like any disk.

**The rest.** A copy whose drive was already full applied no delete: each pass failed at an earlier write that did not fit. Such a pass is now followed by a comparison of all records with the source's. It removes the objects that the source has deleted or replaced, and may use the reserve for that. The copy's progress is unchanged, so a later pass stores their new records. `TestFullCopyAppliesDeletes` fails without this; no script shows it. A full copy spends up to 1/9 of its time on the comparison.
