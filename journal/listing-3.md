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
