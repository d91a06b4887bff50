# W4: `diff` missed an object that changed and changed back

Found by a model that reviewed the listing tools.

## How it showed

By reading. A job copies an object while it has intermediate content. The next manifest has the earlier size and ETag, so the job keeps the wrong copy.

## Cause

Only `--times` compared times. It could not be the default, because a copy in another bucket has other times.

## Fix

Scope records now prove that two listings are of one bucket. The list of `--changed`, which is for copying, then also has each key whose time differs.
The printed report still compares content, and is right about it.

That left a gap, which this entry first called impossible to close: if all three writes begin within one second, the second listing equals the first.
No reader can tell that such a key has changed, but it can tell that it may have. A write after the first pass has a time from that pass on, so the scope record now has its start, and `--changed` lists every key that was modified since 30 s before it.
The start is from the store's `Date` header, because a client's clock may be 15 minutes off. An upload has the time at which it began, so one that takes over 30 s, and began in the same second as the listed write, is still missed.

## Tests

`TestChangedListHasAKeyThatWasWrittenAgain` and `TestChangedListHasAKeyThatChangedBackWithinASecond` fail without their parts of the fix.

## Cost

A key that was written again with the same content, or shortly before the older pass, is in the list, and rclone compares it once more.
