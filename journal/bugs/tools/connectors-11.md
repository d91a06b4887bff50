# connectors-11: `ls --resume` joined the keys of two buckets

Found by an independent model that tested the connectors.

## How it showed

A run that was interrupted on staging and resumed on production gave a manifest with keys of both, and a valid scope record.

## Cause

The checkpoint named only the bucket and the prefix, as in [connectors-4](connectors-4.md).

## Fix

Version 3 of the checkpoint stores the origin. `Source.setOrigin` refuses any origin that is not proven equal, before the first key is written.

## Tests

`TestResumeRefusesACheckpointOfAnotherStore`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

A checkpoint of an earlier release cannot be resumed. Neither can one from before a change of `listing.force_walk`, which hides the bucket id.
