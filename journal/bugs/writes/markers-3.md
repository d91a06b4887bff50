# An object from before the enabling had an id instead of `null`

Found by an independent model's test of 0.4.0.

## How it showed

Ten slow uploads of one key ended 20 ms apart, and versioning was enabled afterwards. The object's time was seconds in the future, so `?versionId=null` got 404.

## Cause

A raised time may rise by another second if the key has been idle for one. The idle time counts from the beginnings of the other writes, so each slow upload added a second.

## Fix

That rule now also needs a second between the counters of the two writes (`GetKeyQuietTime`). That applies only to a time that is under 2.5 s ahead, in an unversioned bucket.

The first attempt capped a raise at the second after the clock's. `TestInheritedTimeRisesWithTheClock` refuted it: a time that a fast clock has left must keep rising until the true time has caught up.

The second compared the counters for every time, and for versions too. An independent model's test refuted it (announcements-1): a gateway that has just seen the counter of a fast clock takes the next one, so an overwrite 2 s later kept its second, and `If-Modified-Since` got 304.

## Test

`TestSlowUploadsThatEndTogetherKeepTheNullVersion` and `TestLaterOverwriteExceedsTheTimeOfAFastClock`.

## Cost

Slow uploads that end within one second share it, as quick overwrites do. So can an overwrite whose gateway has just seen the counter of a fast clock, if the old time had been raised and is under 2.5 s ahead.
