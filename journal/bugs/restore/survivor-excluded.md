# A survivor took itself for excluded by its own recovery

**Found** by `TestMovedDisksLoseNothing`, once, on a busy machine: `recover` failed with "set 1 disk 0 restarted during the recovery".

**Cause.** A catch-up judges its own disk by the status from the start of its attempt. A peer then registered with that disk, which joined it to the recovery, and finished, all within a millisecond.
The disk saw a finished recovery that its old status had not joined, and rejoined as if blank. It kept its payloads, and the peer had copied its records, so nothing was lost. The command had to be repeated.

**Fix.** A disk that the request names as a survivor counts as having joined that recovery. A later one still excludes it.

**Test:** `TestSurvivorIsNotExcludedByTheRecoveryThatAPeerFinishesFirst`. It checks the decision, and not the schedule.
