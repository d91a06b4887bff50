# backups-2: a refreshed backup keeps the sets of an abandoned growth

**Found by** an independent model that tested backups.

**Symptom.** A cluster grew and was restored to before that. Its rolling backup was refreshed without deletion before and after, and restored too. The next growth stalled at 25%. No request failed.

**Cause.** The backup still had the directories of the abandoned sets, and the new move reused their ids.

**Fix.** Before the switch, a copier whose directory is refused for its history renames it to `shardwalk-refused-set-S-I-TIME`, logs that, and starts with a blank one.
It does so only under the conditions for deleting moved data: a quorum has confirmed the table, and every set has a quorum.

**Rejected.** Deleting the directory would destroy data of another history. Skipping its id would do so too, because a node deletes the directories of ids that its table has passed.

**Test.** `TestGrowthKeepsAndBypassesTheDirectoriesOfAnAbandonedOne` stalls without the fix. The script held in 3 of 3 runs.

**Cost and limits.** The renamed directories use space until the operator deletes them. By reading, a node that is absent until after the switch still has its directory refused, and `status` says to move it away.
