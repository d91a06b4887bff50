# settlements-6: `diff` refused a renamed manifest that 0.4.0 had written with `--apply-changes`

**Found** by a check that an independent model's test of the fix of [K3](K3.md) had left open.

**How it showed.** After `mv current.txt previous.txt`, `diff` failed with "lacks the keys that changed during its pass". The manual recommends `--apply-changes` for this very use.

**Cause.** A record counted as evidence unless it had the new field `applied`. 0.4.0 wrote the same fields with and without that flag.

**Fix.** The field has the opposite sense, `needs_changes`, so only a record that says so is evidence. A comparison of the changes with the rows would need no field, but `replaced` outlives both.

**Test.** `TestAppliedManifestOfAnEarlierReleaseMayBeRenamed` fails without the fix. The script, with the executable of 0.4.0, failed before and held in 3 of 3 runs.

**Cost.** The tools of 0.4.0 refuse every record with unapplied changes, because of the field. A renamed manifest of 0.4.0 that did need its changes only gets the warning (K3, `TestKnownBugRenamedManifestOfAnEarlierReleaseHidesADeletion`).
