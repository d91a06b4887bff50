# growth-8: `cluster add --hosts` damaged the cluster file

Found by an independent model that tested growth. An independent model that tested the operator's tools reported the owner's change as admin-3.

## How it showed

A file with `[[Nodes]]` or an inline array no longer parsed after the command had succeeded. Under `sudo`, a file with mode 0640 became unreadable for the node.

## Cause

The command checked the decoded entries and not the text that it wrote. The replacement kept only the file's mode.

## Fix

The new text is parsed first, and the file is left unchanged if that fails. `atomicfile.Update` follows links, and keeps the owner and the group.

## Tests

`TestAppendLeavesAValidFileWithItsOwnerAndLink`. It fails without the fix. Both finders' scripts held in 3 of 3 runs.

## Cost

Such a file needs its new entries added in an editor. A user who cannot give the file its owner is refused.
