# W4: `diff` missed an object that changed and changed back

Found by a model that reviewed the listing tools.

## How it showed

By reading. A job copies an object while it has intermediate content. The next manifest has the earlier size and ETag, so the job keeps the wrong copy.

## Cause

Only `--times` compared times. It could not be the default, because a copy in another bucket has other times.

## Fix

Scope records now prove that two listings are of one bucket. The list of `--changed`, which is for copying, then also has each key whose time differs.
The printed report still compares content, and is right about it.

**What remains cannot be fixed from listings.** If all three writes begin within one second, the second listing is identical to that of a run without the last two writes: S3 pages have whole seconds, and no version id.
The listing and the copy must then fall into that second too, unless the last write is a slow upload.

## Tests

`TestChangedListHasAKeyThatWasWrittenAgain` fails without the fix. `TestKnownBugDiffMissesAChangeThatIsUndone` shows what remains.

## Cost

A key that was written again with the same content is in the list, and rclone compares it once more.
