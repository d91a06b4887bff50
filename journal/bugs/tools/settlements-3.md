# settlements-3: a stale scope record hid that `OLD` had lost its changes

**Found** by an independent model's test of the fix of [K3](K3.md).

**How it showed.** The first night listed to `previous.txt`, and later nights renamed `current.txt` to it. With the same keys, the first night's record still matched, and `diff` omitted a deletion without a warning.

**Cause.** `CheckChanges` looked for evidence only if `OLD` had no matching record. A record without changes matches by its keys alone.

**Fix.** A listing writes its scope file last. If the manifest is not older than that file, the record may be stale, and the evidence of a later pass with the same rows fails the comparison. `replaced` now has the pass's start and its number of changes for that.

| option | result, by reading |
| --- | --- |
| Always look for evidence | It refuses a manifest that was copied with its record, and a dated one if a later pass has the same rows. |
| An ETag digest in every record | The rows of both nights are equal, so it matches too. |

**Tests.** `TestStaleScopeRecordHidesNoLostChanges` fails without the fix. `TestManifestThatIsCopiedAfterItsScopeFileIsAccepted` guards the other direction. The script held in 3 of 3 runs.

**Cost.** A false refusal, which `--assume-complete` overrides, if a manifest was written after its record and a later pass nearby has the same rows and changes.

**Open** as part of K3: without such evidence, a stale record with the same keys gives no warning.
