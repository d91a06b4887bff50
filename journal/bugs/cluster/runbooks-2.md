# runbooks-2: `--safe-to-stop` approved a stop that ended all PUTs

**Found by** an independent model that tested the operator's tools.

**Symptom.** With one full disk at 3+1, the check approved another node. While that was down, 20 of 20 PUTs got 507.

**Cause.** The check counted disks that have all shards, which is right for reads, and ignored their space.

**Fix.** It also refuses if the set has a quorum of voting disks that are not full, and would lose that. Refusing every set without such a quorum would have made a full cluster impossible to restart.

**Cost.** A rolling restart now stops at a set with `P` full disks, until space is freed.

**Test.** `TestStopThatWouldEndAllPutsIsNotSafe` fails without the fix. The script held in 3 of 3 runs.
