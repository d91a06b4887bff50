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
`TestRestartDoesNotDropABacklogOfDamage` fails without that, and the script held in 3 of 3 runs. A restart can still drop fewer than 8 reports, and between its finds the scrubbing disk counts as healthy.
