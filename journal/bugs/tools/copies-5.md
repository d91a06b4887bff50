# A rotation during an inexact listing replaced the only copy

**Found** by an independent model that attacked the fixes of this release. 0.4.0 has it too.

**How it showed.** `z/latest` became `archive/1` behind the walk, and was replaced.

**Cause.** No task had the old content. I had judged this too costly to cover, on the wrong belief that every replacement would need a second listing.

**Fix.** Only one whose source was written during the listing waits for it. The second listing has the same gap, so such a replacement that is new there is skipped: its object has changed during the run.

**Cost and limits.** A busy source without exact listings is listed twice, also without `--delete`.

**Tests:** `TestRotationThatAListingMissesIsCopiedBeforeTheReplacement`.
