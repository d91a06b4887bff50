# objects-3: the disks deleted the first stripes of a slow upload

Found by an independent model that tested objects.

**How it showed.** A PUT that took 16 minutes for one stripe got 503 at its end.

**Cause.** Unprepared files expired 15 minutes after their last block, and the least allowed progress takes longer to fill a stripe.

**Fix.** An open upload renews a lease on all disks every 5 s. The renewal also reaches a disk that has restarted, which would otherwise delete the files as leftovers after 20 s.

**Tests.** `TestUploadMayTakeAnHourForOneStripe` and `TestRestartedDisksKeepTheFilesOfAnOpenUpload`. Both fail without the fix.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** N small calls every 5 s. The lease lasts one minute, so an upload fails if its gateway is paused for longer.
