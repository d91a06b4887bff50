# admin-5: `cluster add` asked a node that did not know all new nodes

Found by an independent model that tested the operator's tools.

## How it showed

After two machines were appended and started one after the other, `cluster add` was refused at random.

## Cause

The command asked whichever new node answered first, and the first machine had read its file before the second was appended.

## Fix

It asks the last of the named nodes in the file.

## Tests

`TestClusterAddAsksTheNodeWithTheNewestFile`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

None: all added nodes must be running anyway.
