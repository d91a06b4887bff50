# procedures-3: `recover` listed an intact object as a lost version, and advised its removal

**Found by** an independent model's test of 0.4.0.

**Symptom.** The report had `lost version` with the id of a readable current object, and then "remove a lost version by its id". That deleted the object.

**Cause.** A promotion leaves a hidden entry, which can have less parity than the head. The search reported records, and not versions.

**Fix.** A lost entry that is not older than a live head is only counted, and any confirmed recovery deletes it. In the mirror image, a lost head with an intact entry says so, and `--delete-lost` promotes that entry. The output advises only that flag, which deletes exactly the records that it has read twice.

**Tests** that fail on 0.4.0: `TestRecoveryDoesNotListTheHiddenEntryOfAnIntactVersion`, `TestRecoveryPromotesTheIntactEntryOfALostHead`. The script held in 3 of 3 runs.

**Cost.** One lookup for each 2,048 lost records. The first form of that promotion was not atomic: see [restores-5](restores-5.md).
