# interfaces-5: `diff` refused saved manifests for their times

Found by an independent model that tested clients and connectors.

## How it showed

Without `--times`, `diff` failed on null times in CSV and JSON Lines, and on pyarrow's CSV with a zone offset.

## Cause

The reader listed five of the eight combinations of separator and zone, and took a null time for a missing field.

## Fix

Either separator is accepted with each form of zone. An empty or null time is unknown, which only `--times` refuses. A later tester saw that the text format still lost the tab before an empty time, which is fixed too.

## Tests

`TestDiffReadsTimesAsOtherToolsSaveThem` fails without the fix. The script held in 3 of 3 runs.

## Cost

None.
