# clients-6: a request outlives the revocation of its access key

**Found by** an independent model that tested real clients.

**Symptom.** A PUT and a DeleteObjects sent their headers, the key was revoked, and the bodies followed 40 s later. Both took effect.

**Cause.** A request was authenticated only once, and a body can take months.

**Fix.** `Identity.Revalidate` looks the key up again once its record has expired. It runs at the end of every request body and of every copy's data, and before each
key of a batch delete. A download in progress is not ended.

**Test.** `TestRequestInProgressEndsWithItsAccessKey` in `internal/s3/s3api`, for revocation and rotation.

The finder's script held in 3 of 3 runs.

**Cost.** A rotation fails the uploads that are in progress under the old secret.
