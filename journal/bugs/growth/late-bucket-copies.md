# late-bucket-copies: buckets have no copy for minutes after an upgrade

Found by an independent model that tested the procedures of the manual.

**Symptom.** A group was lost 10 s after an upgrade from 0.1.0. Its buckets were lost, with their objects in the other set.

**Cause.** Missing copies were first written 30 s after a start. If another set was still down then, the next attempt came 10 minutes later.

**Fix.** They are also written 1 s after each cold start and recovery. A failure is repeated at least every 30 s.

**Tests.** `TestMissingBucketCopiesAreWrittenSoonAfterAColdStart` fails in both cases without the fix. There is no script.

**Cost.** Three scans of bucket records for each set and cold start.
