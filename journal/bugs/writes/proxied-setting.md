# An abandoned PutBucketCors set its rules on a later bucket

**Found by** an independent model that read how a change of a setting meets the proxy's commit in two requests.

**Symptom.** A client sends PutBucketCors through a proxy, and gives up while the node is paused and its close is not seen. It deletes the bucket
and creates another of the same name. The node resumes, and the new bucket has the abandoned rules. This was shown on simulated disks, not on real processes.

**Cause.** `SetSetting` called `ConfirmIncarnation`. For a proxy's client that only stores the check, which the next write of an object runs with
its own ticket. A change of a setting writes no object, so the check never ran. The two features were written at the same time, and each was right without the other.

**Fix.** `SetSetting` runs the check at once. The other two callers are in `Put`, and both precede the write of an object.

**Rejected.** Running deferred checks in every `ClientCheck`: the incarnation check is one itself, and the round trip that it would save is nothing beside the wait of 1 s.

**Test.** `TestAbandonedChangeOfASettingDoesNotUndoALaterRequest/new_bucket,_proxied`.
