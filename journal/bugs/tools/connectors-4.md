# connectors-4: `diff` reported deletions against another store's bucket of the same name

Found by an independent model that tested the connectors.

## How it showed

Production's manifest against staging's empty `results` gave every key as deleted, with exit status 0.

## Cause

A location was only a bucket's name and a prefix.

## Fix

Every scan has a `bucketOrigin`: the random bucket id of its grant, or its endpoints if the store has no block API. Version 2 of the scope record stores it. With a manifest, different ids refuse deletions, and origins that cannot be compared need one common object. Between two locations, an empty `NEW` must be proven to be `OLD`'s bucket.

## Rejected and failed attempts

Requiring a common object always would refuse the honest case in which every key of a prefix was deleted. Endpoints alone differ between a proxy and the nodes of one cluster.

## Tests

`TestDiffRefusesABucketOfTheSameNameOnAnotherStore`. It fails without the fix. The finder's script held in 3 of 3 runs. `TestScopeRecordOfVersion1KeepsItsMeaning` covers released records, and `TestListingToolsOutlastRefusalsAndNoticeANewBucket` a bucket that was created again.

## Cost

Earlier releases refuse a record of version 2. A manifest with a record of version 1 needs `--allow-other-location` if none of its objects is left. A restored copy of a cluster has the original's bucket ids, so it counts as the same bucket.
