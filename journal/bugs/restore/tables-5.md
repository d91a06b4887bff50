# tables-5: `recover --delete-lost` keeps lost objects while a node is being added

Found by an independent model that tested the fixes of restores and recoveries.

**Symptom.** With every drive online, about 190 destroyed objects were kept as possibly intact.

**Cause.** Since [manual-2](manual-2.md) an offline copy of any child protected an object. The copies on a replaced drive stay offline until their pass has ended.

**Fix.** Only the child that has the key is read. An offline copy on the same drive as its source has nothing.

**Failed try.** The first rule alone still kept 116 objects.

**Tests.** `TestRecoveryDeletesObjectsThatNoChildHasCopied` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None. No release had the bug.
