# With a full `TMPDIR`, `diff` dropped differences for good

**Found** by an independent model's test of 0.4.0.

**How it showed.** `diff` reported nothing for one added, one changed and one deleted key, with status 0. The next night's `diff` did not report them either.

**Cause.** Without space for the common keys, it compared only the rows, and discarded the changes of NEW's exact pass. The next comparison applied them to its OLD. A failure to spool the changes themselves looked like a damaged scope record, with the same result.

**Fix.** A manifest whose changes cannot be applied for lack of space fails the comparison. A live listing still degrades to one that is not exact, and says so, because nothing builds on it.

**Test:** `TestDiffWithoutTemporarySpaceDropsNoChangesOfAManifest`.
