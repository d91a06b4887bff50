# volumes-5: reports of corrupt shards were dropped

**Found by** an independent model that tested storage on real file systems.

**Symptom.** Clients read 1,200 objects that each had a flipped bit on one disk. Only 291 shards were rebuilt, the disk stayed ready, and the next drive replacement lost 909 objects.

**Cause.** The queue of 256 reports dropped the rest. It was served between rebuild passes, at about four reports a second.

**Fix.** Four tasks check the reports beside the passes, and queue one again if its check fails. Beyond 256, the write id joins the disk's failed reads, which keeps it `healing` until a scan has covered them. Beyond a million, a scrub starts.

**Test.** `TestEveryReportOfDamageIsChecked` fails without the fix. The script held in 3 of 3 runs.

**Cost** (by reading). Heavy reads during a rebuild can add one scan of the index before the disk is ready.

## sectors-7

An independent model that tried to break this fix restarted the node during the backlog. The queue is in memory, and 82 to 253 of the found shards were never rebuilt.
A corrupt shard with 8 further reports waiting now starts a scrub, which resumes after a restart. A stored queue would need a sync for each report, most of which are false.
`TestRestartDoesNotDropABacklogOfDamage` fails without that, and the script held in 3 of 3 runs.

Between two finds of a backlog, the disk still counted as healthy. After a find, it is now `healing` until no report is pending, for at most a minute, because a check on a hung drive never ends.
Counting every pending report was rejected: most are false, and would make nodes unready under load. `TestDiskWithDamageAndUncheckedReportsIsNotHealthy` fails without the fix, and `TestFalseReportsLeaveADiskHealthy` covers the rest.

**sectors-7b (open).** A restart still drops the reports that [media-2](media-2.md) has not stored: those before the first find or slow check, of the last 100 ms, or beyond 16,384. Such a shard is like bit rot that no read has found, until the next read or scrub.
A later attempt narrowed it. The first check can take long, for a large object or on a busy drive, so the disk now also stores its reports once a check has lasted for 250 ms. `TestReportWithASlowCheckSurvivesARestart` fails without that; it was not run on real processes.
By reading, false reports with slow checks now cost up to ten small syncs a second, and one scan of the index after a restart.
Storing every report at once would only shorten the interval further: until that sync ends, the drive is the same as if no read had happened, and the reader may have been killed too. Only a response that waits for a sync on the damaged drive could close it, against I7.
`TestKnownBugRestartDropsAFewReportsOfDamage` shows it. A disk also counts as healthy between the finds of a scrub, which can last for days.
