# A `sync` of a bucket onto itself was accepted, and reverted writes

**Found** by an independent model's test of 0.4.0.

**How it showed.** Under two URLs of a store without the block API, `sync` and `--check` exited with 0. With `--every`, it wrote old content over 97 acknowledged PUTs in 40 s.

**Cause.** Equal prefixes were not compared, on the belief that such a sync changes nothing.

**Fix.** Both sides are sampled twice, alternately, and only lasting objects count. If any is equal, or there is none, a run that writes opens a multipart upload in the destination, and asks the source for it. A probe object would leave a version, and readers would see it. If the upload is not allowed, the majority of the sample decides.

**Cost and limits.** Four small listings for each run between buckets of one name. `--check` and `--dry-run` must not write, so they refuse a replica that has its original's times. Two names of one bucket are not detected.

**Tests:** `TestBucketUnderTwoURLsIsRefused`; `TestReplicaWithTheTimesOfItsOriginalIsNoOverlap` guards the other direction.
