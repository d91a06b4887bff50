# user-8: a key for one prefix reads the other prefixes of the lifecycle rules

**Found by** an independent model's test of 0.4.0.

**Symptom.** GetBucketLifecycleConfiguration named every rule's prefix.

**Cause.** The route needed any grant in the bucket.

**Fix.** It needs a grant on the whole bucket.

**Test.** `TestLifecycleRulesNeedAGrantOnTheWholeBucket` fails without it. The finder's script held in 3 of 3 runs.

**Cost.** A key for a prefix cannot read its own rule either. A filtered answer would pass for the whole configuration.
