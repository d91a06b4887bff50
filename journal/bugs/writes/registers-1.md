# registers-1: two concurrent PUTs share a date that counts as unique

**Found by** an independent model that tested the core. It is a gap in the fix of [core-3](core-3.md).

**Symptom.** `If-Range` with the `Last-Modified` of one version got 206 with the bytes of the next.

**Cause.** The first PUT was raised to the next second between its phases, which the disks learn only at its commit. The second PUT began in that second, before that commit, and saw only the earlier one.

**Fix.** A disk reports whether the key has a reservation above its last commit. A write that meets one, and leads the known time by one second, marks its date as shared.
Marking every write that follows another within two seconds needs no new field, but would refuse the date of an ordinary overwrite.

**Test.** `TestDateOfAConcurrentPutIsNotUnique` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One byte in each reply of a first phase. After a failed write in the previous second, `If-Range` with a date gets the whole object.
