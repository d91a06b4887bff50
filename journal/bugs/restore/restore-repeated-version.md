# A disk that missed a second restore deleted restored objects

**Found by** an independent model that read the fix of [the absent disk](restore-absent-disk.md), in the simulation, before the command was released.

**How it showed.** A backup was restored at 3+1, keys were deleted and added, and the same backup was restored again while node 3 was down. Node 3 returned while node 2 was down, and the repeated command let it in.
A restored key then answered 404, and the eight added keys were listed with one shard each.

**Cause.** A restore took the highest recovery version of the surveyed disks plus 1. Those disks are the backup, so both restores had version 1, and the absent disk seemed to have taken part in the second.
A recovery after the backup leaves the absent disk with a far higher version than any such restore.

The first attempt to reproduce it passed: with `Q` other disks voting, the set shows that it has forgotten the disk's last boot. That check needs a quorum, so one more absent node was enough.

| option | verdict |
| --- | --- |
| The repeated command resets the versions of a joining node's disks | A later copy adopts the table by itself, without the command. |
| A node resets them whenever it adopts another restore id | An interrupted restore would forget which disks an earlier one has given up. |
| The repeated command raises the version of the other disks | It would also give up any disk that is absent then. |
| **A time, on the scale of a recovery's version** | Chosen. The restore is later than anything that an absent disk has seen. |

**Fix.** The version is the time of the node that runs the command, and still exceeds that of every surveyed disk. A recovery exceeds the versions of all online disks, in case that clock was ahead.

**Second fix.** One node's clock thus made a lasting decision, against I13. With that clock a day ahead in the first restore, or a day behind in the second, two of four nodes never became ready.
The generation of the restore's branch came from one clock too. Each node now reports its clock in the survey, and both values come from the upper median.
`ReadSetClock`, which `recover` uses, was not reused: the survey already reaches every node, and needs no further call.

**Limit.** If the median is behind the time of the earlier restore or recovery, only the check of the forgotten boot remains. That needs wrong clocks on at least half of the surveyed nodes.
No counter can replace the time, because only the absent disk knows the earlier version.

**Tests.** `TestRestoreOutranksTheVersionsAfterItsBackup` has a restore, a later copy and a recovery after the backup. `TestRecoveryOutranksARestoreWithAFastClock` covers a wrong median; it now sets every clock ahead, since one no longer changes the version.
`TestOneWrongClockDoesNotReorderRestores` covers one wrong clock, in both directions. Each has a broken variant.
