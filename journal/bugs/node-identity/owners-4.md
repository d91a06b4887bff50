# owners-4: a renumbered gateway exited if its state directory was read-only

**Found by** an independent model that tried to break the fixes of renames and state directories. It was a regression of [runbooks-1](../restore/runbooks-1.md).

**Symptom.** The gateway before it was deleted from the cluster file, and it exited with "read-only file system".

**Cause.** It could not rename the revocations of its former index, and that error was fatal even if there were none.

**Fix.** It then keeps its state in its cache directory, with the usual warning. Testing only whether the file exists would not have helped a cluster with access keys.

**Tests.** `TestRenumberedGatewayStartsWithAReadOnlyStateDirectory` fails without the fix. The script `owners/4` held in 3 of 3 runs, and `runbooks/1` in one.

**Cost.** None.
