# requests-1: modification times that fall, stand still or hide an overwrite

Also requests-3. The fix of [clients-3](../clients/clients-3.md) caused both, and no release had them.

**Found by** an independent model that tested the fixes of requests.

| symptom | cause | fix | test in `internal/store/object` |
| --- | --- | --- | --- |
| A sync between buckets copied an object during its multipart overwrite, and kept that copy for good if the set was busy or restarted. | The time of the copy was only in the memory of the disks. | A copy also writes it into each open upload of its source. | `TestUploadIsNewerThanACopyOfTheObjectThatItReplaces` |
| A completion that raced with a PUT replaced it with an older time. | The first phase saw only committed objects. | A prepare announces its time. | `TestCompletionIsNewerThanAnObjectThatItCannotRead` |
| The same after a delete and a restart. | The deleted object's time was only in memory. | A long write also takes the time of a tombstone. | the same |
| After one write by a fast clock, overwrites kept one time. | An inherited time rose only once. | It rises by a second whenever the key has been idle for one. | `TestInheritedTimeRisesWithTheClock` |

Raising the time to when the disks last forgot a key would cover more. But on a busy set it would date every long upload at its end, which is clients-3 again.

**What remains,** as on S3: an upload can be older than an object that was written and deleted during it, once that tombstone is purged and the key forgotten.

The finder's three scripts held in 3 of 3 runs.

**Cost.** One scan for each copy or part copy, and one read for each completion.
