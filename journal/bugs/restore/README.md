# Bugs: restore and recovery

| entry | subject |
| --- | --- |
| [admin-11](admin-11.md) | a drive that a recovery gave up returns |
| [backups-1](backups-1.md) | a refreshed backup with a faulty `manifest-tail` |
| [backups-2](backups-2.md) | a refreshed backup keeps the sets of an abandoned growth |
| [backups-4](backups-4.md) | a restore that overwrites files in place is not synced |
| [C16](C16.md) | an emptied node adopts a superseded table (open) |
| [capacity-3](capacity-3.md) | shard files that were restored in place were not synced |
| [commits-1](commits-1.md) | a recovery gives up a whole index for one damaged write |
| [commits-5](commits-5.md) | `recover --delete-lost` kept lost objects on nodes with several drives |
| [discards-10](discards-10.md) | `recover --delete-lost` deletes intact objects if drives vanish |
| [dry-run-in-handoff](dry-run-in-handoff.md) | the dry run of `recover` is refused while a copy awaits its release |
| [L1](L1.md) | restored nodes adopt the table of a node that was not restored (open) |
| [L3](L3.md) | wrong clocks let the earlier of two recoveries win (open) |
| [L4](L4.md) | a recovery's branch races with a cold start |
| [L4-2](L4-2.md) | writes under a tentative table are lost when it yields |
| [leads-1](leads-1.md) | a restored copy joins the original cluster |
| [leads-8](leads-8.md) | a restore revives a revoked access key |
| [manual-1](manual-1.md) | a storage node that runs through a restore keeps its cached buckets |
| [manual-2](manual-2.md) | `recover --delete-lost` deletes objects that a move has copied |
| [manual-3](manual-3.md) | a restore that misses more than `P` machines of a set is served as a mix |
| [manual-4](manual-4.md) | a secret that was replaced before the upgrade returns with a restore |
| [manual-6](manual-6.md) | a recovery in a handoff empties a set whose old disks are intact |
| [operations-1](operations-1.md) | the restore procedure could erase the list of revoked keys |
| [operations-2](operations-2.md) | a power loss shortly after a restore destroys the set |
| [operator-4](operator-4.md) | a repeated recovery calls its list complete |
| [operator-7](operator-7.md) | a backup over its original is silently not restored |
| [operator-8](operator-8.md) | one unrestored node stops a restored cluster |
| [operator-11](operator-11.md) | an unrestored disk of an earlier release deletes restored objects |
| [placement-2](placement-2.md) | a backup that was refreshed in place is refused |
| [procedures-10](procedures-10.md) | `restore` accepted groups that were copied at different stops |
| [procedures-3](procedures-3.md) | `recover` listed an intact object as a lost version |
| [procedures-4](procedures-4.md) | `restore` printed that expiry was paused, and it was not |
| [procedures-6](procedures-6.md) | step 6 of the recovery runbook reverted intact objects |
| [procedures-7](procedures-7.md) | `restore` checked no object if the backup had an unfinished move |
| [procedures-8](procedures-8.md) | a gateway that had missed a restore was ready |
| [procedures-9](procedures-9.md) | `restore` advised a second restore of a cluster in service |
| [recheck-1](recheck-1.md) | a backup of 0.2.0 that is copied over upgraded disks is not refused |
| [recheck-2](recheck-2.md) | two unrelated rollbacks counted as the restore of a whole set |
| [recheck-3](recheck-3.md) | a drill copy took the original cluster out of service |
| [recover-before-create](recover-before-create.md) | `recover` reported that formatted nodes had lost nothing |
| [recovery-3](recovery-3.md) | the first `recover --confirm` after damaged journals answers "set is moving" |
| [rejoins-2](rejoins-2.md) | rejoins-2 and rejoins-5: other sets lack the record of a recovery |
| [restore-absent-disk](restore-absent-disk.md) | a disk that missed a restore deleted restored objects; a revoked key worked for 5 s after the command |
| [restore-partial-as-move](restore-partial-as-move.md) | a restore of only the sets without hash 0 was accepted as a move (it still is with `--keep-access-keys`) |
| [restore-repeated-version](restore-repeated-version.md) | a second restore of one backup repeated its recovery version, so an absent disk deleted restored objects |
| [restores-1](restores-1.md) | one outdated node hid the restart of its group |
| [restores-2](restores-2.md) | the restart of an unrelated group made `restore` refuse a move |
| [restores-4](restores-4.md) | `restore` advised to empty the side with the acknowledged writes |
| [restores-5](restores-5.md) | a repeated `recover --delete-lost` hid an intact version |
| [restores-6](restores-6.md) | `lifecycle resume` made `restore` refuse the next group's move |
| [runbooks-1](runbooks-1.md) | a machine brought the revocations of a restore drill into the original |
| [runbooks-3](runbooks-3.md) | four mistakes in the manual's procedures ended in misleading advice or none |
| [sequences-2](sequences-2.md) | a given-up drive deletes a bucket in a second recovery |
| [sequences-3](sequences-3.md) | a paused disk made a set ignore three rolled-back disks |
| [sequences-4](sequences-4.md) | a backup that was refreshed in place after drive replacements is refused |
| [sequences-5](sequences-5.md) | a replaced secret works again after restores of two backups |
| [simulation-4](simulation-4.md) | a running disk answered from the tables of a restored directory |
| [suspects-18](suspects-18.md) | rolled-back drives were served as current after a cache loss |
| [suspects-19](suspects-19.md) | a backup over later files was accepted once Pebble had rotated its MANIFEST |
| [suspects-3](suspects-3.md) | restored nodes acknowledge writes that they later drop |
| [suspects-4](suspects-4.md) | an adopted table deletes restored data |
| [suspects-5](suspects-5.md) | a table from after 64 cold starts passes for a descendant |
| [suspects-6](suspects-6.md) | PUTs into a bucket that a recovery has lost |
| [suspects-11](suspects-11.md) | two rolled-back drives served old values |
| [suspects-15](suspects-15.md) | reformatted machines evict the intact added nodes |
| [suspects-16](suspects-16.md) | a rolled-back disk was ready without its shard of a failed PUT |
| [tables-4](tables-4.md) | a handoff's recovery without survivors revives deleted buckets |
| [tables-5](tables-5.md) | `recover --delete-lost` keeps lost objects while a node is being added |
| [tables-8](tables-8.md) | a dead old machine blocks `recover` during a handoff |
| [upgrade-with-full-state-volume](upgrade-with-full-state-volume.md) | an upgrade with a full state volume served rolled-back drives |
| [versions-lost-head](versions-lost-head.md) | `--delete-lost` left a key with neither an object nor a marker |
| [W7](W7.md) | `recover` cannot list every lost object if at most `P` disks survive (open) |
| [survivor-excluded](survivor-excluded.md) | a survivor took itself for excluded by its own recovery |
