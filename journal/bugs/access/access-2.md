# access-2: an overwrite by a `--no-delete` key is not always logged

**Found by** an independent model's test of 0.4.0.

**Symptom.** An object that appeared during the upload was replaced without a log line.

**Cause.** The handler looked for the object once, before the body.

**Fix.** The register reports it, after the write has its counter: a predecessor was pending in the first phase, the write needed a second reservation, or a read finds an object. A conditional write uses its source.

**Test.** `TestOverwriteOfAnObjectThatAppearedDuringTheUploadIsLogged` fails without it. `TestWriteReportsAnObjectThatAppearedDuringItsBody` also checks that a creation is not reported. The finder's script held in 3 of 3 runs.

**Cost.** The read that preceded the body now precedes the commit. A write may be logged although it replaced nothing, and a write that fails before its counter is no longer logged.

**Rejected.** Logging every write of such a key would add 3,000 lines a second, and hide the overwrites. Combining the first read with the key's idle time fails for two long uploads, because the disks forget the earlier one.
