# X7: a failed `diff` left the lists of an earlier run

Found by a model that reviewed the listing tools.

## How it showed

A script that ignored the exit status acted on yesterday's deletions.

## Cause

Lists were only replaced at the end.

## Fix

`diff` removes each list as soon as it holds its lock, before it reads the AWS configuration. It refuses a list that names one of its inputs.

## Rejected and failed attempts

An emptied list would look like a complete result.

## Tests

`TestFailedDiffLeavesNoEarlierList`, which fails without the fix.

## Cost

A program that reads the previous list while `diff` runs must copy it first. An error in the command line's syntax still removes nothing.
