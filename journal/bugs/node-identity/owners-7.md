# owners-7: a drill without its own `state_dir` stopped the original

**Found by** an independent model that tested the [state directory](../../decisions/cluster/state-directory.md). It was a regression since 0.3.2, and never released.

**Symptom.** A drill ran on the stopped original's machines with its own hosts, disk paths and `cache_dir`. Afterwards the original answered 503, and asked for `restore --confirm`. The same steps left a cluster of 0.3.2 in service. The drill's revocations were in the original's file too.

**Cause.** The directory is named by cluster id and node index, and a copy has both. The drill overwrote the original's sync marks, so every disk of the original counted as rolled back.

**Fix.** `usage.json` records the address, `cache_dir` and disk paths of the last start. It matters only if all disk paths have changed:

| also changed | former paths still have disks | result |
| --- | --- | --- |
| nothing | either | a move; the node keeps its state |
| address or `cache_dir` | no | a restore; the node keeps its state |
| `cache_dir` | yes | a drill, which is refused before it changes anything |
| only the address | yes | Nothing tells the restore of [operations-4](operations-4.md) from the drill of [owners-1](owners-1.md). The node starts, and a later start on the former paths is refused, as in 0.3.2. |

A record with another directory path is ignored, so a copied `shardwalk dev` directory starts. An original that is upgraded after its drill is refused too, because its cache directory still has marks. A gateway with another address and `cache_dir` runs without state, since a refusal would bring back owners-4.

**Options that lost, by reasoning.** A refusal whenever the former paths have disks stops the restore of `operations/4c`. A separate directory for the copy lets a mistaken return to the old disks serve old data.

**What remains.** A drill with the original's disk paths, or with its address and `cache_dir`, equals a restore. So does one during which the original's drives are unmounted.

**Tests.** `TestDrillWithItsOwnCacheDirectoryIsRefused`, `TestOriginalIsRefusedAfterADrillWithItsCacheDirectory`, `TestGatewayOfADrillKeepsNoState` and `TestUpgradeDoesNotTakeTheStateOfItsDrill` fail without the fix. `TestMovedNodeKeepsItsState` has five moves that must raise no alarm. The script `owners/7` held once with and once without `--same-cache`.
