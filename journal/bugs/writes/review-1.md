# A write failed because of its own attempt under earlier lifecycle rules

Found by an independent model's test of 0.4.0. own-attempt, a known issue of 0.4.0, has the same cause.

## How it showed

With a change of the rules every second, about 1% of the completions stalled for 7 s and got 503. A delayed PUT got 503 although nothing else wrote its key, and so did any write whose commit met the fence.

## Cause

A request that started over under the next generation was a new request. It took its own decision for a rival's, and its own prepare for a later write. After a commit it could not start over at all.

## Fix

The request id and the proposed versions of a completion outlive the generation. A fenced commit is sent again, [with the same version](../../decisions/writes/request-identity.md).

## Test

`TestCompletionDoesNotWaitForItsOwnDecision`, `TestDelayedWriteIsNotOvertakenByItsOwnAttempt` and `TestCommitOutlastsAChangeOfRulesButNotTheEnabling`.

## Cost

One read of the bucket for each fenced commit.
