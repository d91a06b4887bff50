# A rotation between the listing and a comparison replaced the only copy

**Found** by an independent model that attacked the fixes of this release. 0.4.0 has it too.

**How it showed.** The old content of `latest` was under no name, with status 0.

**Cause.** The replacement was admitted before its own listed version had vanished, and then copied the next one.

**Fix.** Each later version is admitted again, unless it is the same file and has not shrunk.

**Cost and limits.** Such a run lists again.

**Tests:** `TestRotationBetweenTheListingAndTheComparisonKeepsTheFile`.
