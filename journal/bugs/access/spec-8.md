# spec-8: a `--read-write` key turns versioning off by recreating an empty bucket

**Found by** an independent model's test of 0.4.0.

**Symptom.** After DeleteBucket and CreateBucket, the key's deletes were final.

**Cause.** DeleteBucket needed only the permission to delete, whatever settings it ended.

**Fix.** `DeleteUnlessProtected` refuses a bucket with versioning or lifecycle rules unless the key has `--manage-versions`. It checks the state that its compare-and-swap replaces, so a concurrent enabling cannot escape.

**Test.** `TestDeletionOfAProtectedBucketNeedsManageVersions` fails without it. The finder's script held in 3 of 3 runs.

**Cost.** A job that deletes such a bucket needs that grant.
