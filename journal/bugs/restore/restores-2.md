# restores-2: the restart of an unrelated group made `restore` refuse a move

**Found by** a model that tested the fixes after 0.4.0. The fix of [procedures-10](procedures-10.md) had caused it.

**Symptom.** While one group's disks were moved, a third group restarted. `restore` refused, and advised to restore a backup on all other nodes.

**Cause.** Two missed cluster restarts counted as proof that the copies were old. That assumed starts of the table set, and was no proof even for those.

**Fix.** The table lists which restarts were those of one group, and unrelated ones do not count. If the count alone causes the refusal, it names the move first, and `--assume-one-stop` overrides it. Sync marks, and a restart after the copy of the table set, remain final.

**Rejected.** A field in the restart record: a node of 0.4.0 would omit it from its proposals, and equal lineages would then conflict. The loss of the separate list only causes a refusal.

**Test.** `TestMoveIsAcceptedAfterRestartsOfOtherGroups` fails without the fix.

**Not explained.** The script's first two runs on the fix were still refused, on an overloaded machine, and their output was not kept. All 30 or more later runs that finished held. A slow start can record two restarts of the table set, as in 0.4.0, which would explain it, and which the flag covers. That is a guess.

**Cost.** The optional table field `group_restarts`.
