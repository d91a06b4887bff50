# A grant of a deleted bucket still returned its objects

Found by an independent model's test of 0.4.0.

## How it showed

A bucket was deleted and created again through one node. Ten seconds later, another node still answered `ranges`, `block` and `sum` for the old grant, with all 100 old objects.

## Cause

Only a disk's fence invalidates a cached bucket, and those operations answer from memory.

## Fix

They first require a read of the bucket that is under a second old, which a node's requests share with those for CORS rules. That read drops a cached bucket that is gone.

A read for each call would add a quorum scan to every block of a wave, and was not tried. So an old grant can work for a second after the deletion. It also works on a node whose read takes over 250 ms, until that read has ended: no block waits longer.

## Test

`TestGrantOfARecreatedBucketIsRefused`.

## Cost

One read a second for each bucket and node that serves the block API.
