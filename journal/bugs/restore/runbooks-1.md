# runbooks-1: a machine brought the revocations of a restore drill into the original

**Found by** an independent model that tested the operator's tools.

**Symptom.** Keys were revoked and rotated in a drill. One of its machines was later added to the original with its state directory. Within seconds, the original refused both keys.

**Cause.** `revocations.json` exists to outlast a restore, so it is bound to no history.

**Fix.** An added node or a gateway ignores the file if the directory's owner record names another node.

**Designs that lost, by reasoning.** Each can revive a revoked key after a real restore, which is worse than this outage.
- Ignoring the file on blank drives: nodes that start before the restored drives are mounted look the same.
- Ignoring it if all peers have other addresses: so does the only machine that has survived.

**Open.** For that last reason, a drill's machine that replaces the node with the same index, or any of the first nodes, still applies the file. So does one whose drill ran 0.3.1 or earlier, which wrote no owner record.
The manual now says to empty the directory after a drill. `TestKnownBugReplacementMachineAppliesTheRevocationsOfADrill` shows the first case.

**Test.** `TestAddedMachineIgnoresTheRevocationsOfAnotherNode` fails without the fix. The script held in 3 of 3 runs.
