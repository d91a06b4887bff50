# Versions that expired during a change of the rules were in no log

Found by an independent model's test of 0.4.0.

## How it showed

After four deletions of a rule during a scan, 18 of 179 removed versions had no log line.

## Cause

The scanner takes a fence without `ErrNoQuorum` to mean that nothing was committed. But an expiry can meet the fence in a step after its deletion, and the abort of an upload after its decision.

## Fix

Once a deletion may have reached a disk, every later error of the expiry says that its outcome is unknown (`markUnknownOutcome`), which the scanner logs.

## Test

`TestFencedExpiryDoesNotDenyItsDeletion`.

## Cost

None.
