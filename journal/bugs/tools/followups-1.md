# followups-1: `diff` refused an untouched manifest, and its advice gave a wrong answer

**Found by** an independent model's test of the fix of settlements-3, before its release.

**Symptom.** With file times in whole seconds, as after `tar`, `diff` refused 18 to 20 of 20 manifests beside a later pass with the same rows. It advised copying that pass's record over the right one, after which it omitted an added key.

**Cause.** A scope file with the time of its manifest counted as stale, although a listing writes the two within milliseconds. The exemption of `NEW`'s own record compared path strings.

**Fix.** Only a manifest that is newer than its scope file is in doubt, and files are compared by identity. Our first message then named both cases, which was [wrong too](finals-1.md).

**Test.** `TestManifestWithItsOwnRecordIsAcceptedBesideALaterPass`, and the finder's script.

**Cost.** A stale record from the same tick of the file system's clock is not detected.
