# finals-1 to finals-4: equal rows do not identify a pass

**Found by** an independent model's test of the fix of followups-1, before its release.

| id | symptom | state |
| --- | --- | --- |
| finals-1 | `diff` advised copying the first scope file with `OLD`'s rows. It was another pass's, and `diff` then omitted an added key, or reported the wrong one as deleted. | fixed |
| finals-3 | "If it was only copied, touch its record" also read as true for a copy of a later pass, and hid a deletion. | fixed |
| finals-2 | `cp *.txt .*.scope` makes a stale record the newer file, so a deletion is omitted. b0a7c5f1 does that too. | open, a case of K3 |
| finals-4 | A manifest that is copied after its own record is refused beside a later pass with the same rows. | open; `--assume-complete` overrides it |

**Cause.** A text manifest has nothing that names its pass. Rows and file times are evidence of a doubt, but cannot say which record is right. We had written advice as if they could, twice.

**Fix.** One message states the doubt, and recommends no particular file. The open cases need an identifier inside the manifest, as Parquet has.

**Test.** `TestManifestWithItsOwnRecordIsAcceptedBesideALaterPass`. The finder's script has all four cases, and is expected to fail on the open two.

**Cost.** A user who has renamed only the manifest must find its record unaided.
