# dry-run-in-handoff: the dry run of `recover` is refused while a copy awaits its release

Found by the model that wrote the recovery of withheld disks, whose test accepted the refusal.

**Symptom.** Sources were withheld after their copies had finished, but before their release. The dry run asked for `--confirm`, so the operator could not see the loss first.

**Cause.** Such a copy answers no call for its set.

**Fix.** Once a recovery has inspected it, the copy serves the reads of a preview. It does not vote, and no catch-up can register with it.

**Tests.** `TestRecoveryOfFaultedDisksAtEachStepOfAMove` no longer accepts the refusal. Two of its cases fail without the fix. No script reaches this window.

**Cost.** None.
