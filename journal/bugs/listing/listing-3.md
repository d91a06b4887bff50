# listing-3: every page took 10 s while two groups could not reach each other

Found by an independent model that tested listings.

## How it showed

Each page on a gateway waited for the block owners and then for the shared walkers, before its own walk succeeded.

## Cause

Nothing remembered those failures.

## Fix

After a quick own walk has followed a failed shared walk, the gateway walks alone until a shared walk in the background succeeds.

## Tests

`TestGatewayBypassesFailingPeersUntilTheyRecover`: 100 pages took 16 simulated minutes without the fix. The finder's script held in 3 of 3 runs.

## Cost

Pages cost a walk each during the bypass.

## The rest

Four more failures were not remembered, or were misreported:

| cause | fix | test |
| --- | --- | --- |
| If the shared walk succeeded, each page of a block waited 5 s for its owners again. | After a quick walk, the gateway skips that block for 15 s. | `TestOnlyOnePageWaitsForABlockThatDoesNotArrive` |
| Each walk waited 0.8 s for the walkers of a split group. | After a quick scan of its own, a node skips them for 20 times that wait. | `TestNodeThatReachesAllDisksListsDuringAPartialPartition`: 100 fresh walks took 80 s, and now under 1 s |
| Each confirmation of the quorums waited 0.45 s for its reporters. | The same rule starts the node's own probe at once. | `TestPagesDoNotEachWaitForSilentReporters` |
| An owner whose walks all failed refused the queued ones as overloaded, which forbids a fallback. | That is a timeout unless a walk has succeeded meanwhile. | `TestQueueBehindFailingWalksIsNoOverload` |

Skipping the whole cache after one timeout was rejected by reasoning: one late block of a cold wave would turn all pages of a gateway into walks.

The bound of 100 s for the cached pass is restored. The slowest of 240 passes took 55 s, against 159 s before. The finder's script and that of listing-1 held in 3 of 3 runs each.
The first page of a block whose owners all lack a quorum still takes 5 to 10 s.
