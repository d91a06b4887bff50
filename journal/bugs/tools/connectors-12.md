# connectors-12: an output replaced the symbolic link that named it

Found by an independent model that tested the connectors.

## How it showed

As root, `diff --deleted /dev/stdout > list` left `list` empty and replaced `/dev/stdout`.

## Cause

The check followed links, and the rename did not.

## Fix

`ResolveOutputPath` follows links, dangling ones too, before the partial file is named. It refuses a path that leads through a file descriptor.

## Rejected and failed attempts

Resolving `/dev/stdout` to the redirected file would drop the earlier content after `>>`.

## Tests

`TestOutputFollowsLinksAndRefusesDescriptors`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

The directory of a link's target must be writable.
