# backups-2: a refreshed backup keeps the sets of an abandoned growth (open)

**Found by** an independent model that tested backups.

**Symptom.** A cluster grew and was restored to before that. Its rolling backup was refreshed without deletion before and after, and restored too. The next growth stalled at 25%. No request failed.

**Cause.** The backup still had the directories of the abandoned sets, and the new move reused their ids.

**No fix was tried.** The directories belong to another history, which no node deletes. `status` names them and says to move them away. The script is an expected failure.
