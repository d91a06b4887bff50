# shards-4: a replaced drive could not hold promoted versions

Also procedures-5.

**Found by** an independent model's test of 0.4.0.

**Symptom.** After deletes were undone by removing their markers, a new drive beside peers at 55% filled up and never healed. A move doubled the data too.

**Cause.** A promoted version is a head and a hidden entry that share their files. Rebuilds and moves wrote the files of each write id.

**Fix.** The second record [verifies and links the files of the first](../../decisions/disks/linked-shards.md#twins-in-a-rebuild-or-a-move). A rebuild runs the two in turn.

**Tests** that fail without it: `TestRebuildStoresAPromotedVersionOnce`, `TestMoveStoresAPromotedVersionOnce`. `TestRebuildDoesNotLinkADamagedTwin` guards the fix. Both scripts held in 3 of 3 runs.

**Surprise.** Two new tests of `recover` then failed, because the twin whose files they had deleted was now repaired. They use inline objects instead.

**Cost.** One local lookup for each large object of a rebuild or move. A twin that a restart has left half written, or that a move copies as a prepare, keeps its own files. So does one in a backup without hard links.
