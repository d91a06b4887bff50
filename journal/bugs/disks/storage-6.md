# storage-6: a failed upload kept its space for 15 minutes

Found by an independent model that tested storage, and as objects-5 by one that tested objects.

**How it showed.** After one PUT that was larger than the free space, an empty bucket answered 507.

**Cause.** Nothing told the disks that the upload had ended, and the orphan clean-up sees only prepares.

**Fix.** The gateway abandons the upload's lease ([objects-3](../writes/objects-3.md)) after a failed body or digest, and after it has encoded a segment again. The files go 20 s later, or after one minute if the gateway has died.

**Tests.** `TestFailedUploadFreesItsSpace` fails without the fix.

**On the real programs.** Both testers' scripts held in 3 of 3 runs.

**Cost and limits.** The drives stay full for those 20 s.
