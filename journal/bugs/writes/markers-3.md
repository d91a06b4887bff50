# An object from before the enabling had an id instead of `null`

Found by an independent model's test of 0.4.0.

## How it showed

Ten slow uploads of one key ended 20 ms apart, and versioning was enabled afterwards. The object's time was seconds in the future, so `?versionId=null` got 404.

## Cause

A raised time may rise by another second if the key has been idle for one. The idle time counts from the beginnings of the other writes, so each slow upload added a second.

## Fix

That rule now also needs a second between the counters of the two writes (`GetKeyQuietTime`). The times of versions follow the same rule.

The first attempt capped a raise at the second after the clock's. `TestInheritedTimeRisesWithTheClock` refuted it: a time that a fast clock has left must keep rising until the true time has caught up.

## Test

`TestSlowUploadsThatEndTogetherKeepTheNullVersion`.

## Cost

Slow uploads that end within one second share it, as quick overwrites do.
