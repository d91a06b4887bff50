# procedures-10: `restore` accepted groups that were copied at different stops

Also operators-8, its opposite.

**Found by** an independent model's test of 0.4.0. Another model found operators-8.

**Symptom.** The groups were stopped, copied and started in turn, that with hash 0 last. The restore reported no loss, and listed half of 40 keys that were written together.

**Cause.** Only a start of the table set's nodes recorded a cluster restart, so all copies had the same one.

**Fix.** A node of any other group proposes one once a disk of it votes, unless the table has got one since the node stopped, or a running peer of its group has done all this. A start of the whole cluster still records one, and a rolling restart none.

**Rejected.** One record for each group at every start would make moved disks look several starts old. A counter for each set needs new table versions, which a restore takes for those of an unrestored node. Clocks cannot tell a slow stop from two stops.

**operators-8.** A group that was down during the last start before a correct backup has the same disks as one that was copied earlier, so no check can accept only the first. The refusal stays the default, and names `--assume-one-stop`. The project's script follows that advice, and requires every key.

**Tests** that fail on 0.4.0: `TestRestoreRefusesGroupsThatWereCopiedInTurn`, `TestOnlyTheStartOfAWholeGroupRecordsARestart`. `TestRestoreAcceptsASetThatMissedTheLastStartOnRequest` needs the flag. Both scripts held in 3 of 3 runs.

**Cost.** The start of a whole group changes the lineage id, so all nodes drop their cached blocks. Listings had failed during that outage anyway.
