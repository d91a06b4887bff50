# `sync --delete` kept most deleted objects of a busy bucket

Found by an independent model, by reading the code beside the workload.

An object that vanishes between its listing and its copy may have been renamed, so the run kept every extra object of the same size. The nightly workload has
about 3,800 sizes and 1,500 deletes a second. After seconds nearly every size was protected. The run still exited with 0, and the extra objects
would grow until they exceeded `--max-delete`.

| Option | Verdict |
| --- | --- |
| Protect by size | Above. |
| Protect by ETag | Wrong: CopyObject turns a multipart ETag into a plain one, an encrypted store gives each copy another, and a file has none. |
| List again until nothing vanishes | A busy bucket is never quiet. |
| Protect by size, unless both MD5 digests are known and differ | Chosen. A file is hashed only if its size matches. A vanished object cannot be asked whether it was encrypted, so only the ETags of a store with the block API count. |

Measured on 30,000 objects in 4 local nodes, under `bench wave --writes-per-second 3000`, with `sync --delete --max-delete 100% --bandwidth-limit 2MB`. Each run took 8 to 13 s, and 3,400 to 5,900 objects vanished during it.

| Extra objects that were kept, in two consecutive runs | By size | By size and digest |
| --- | --- | --- |
| to a bucket | 6,118 of 7,809; 7,775 of 11,675 | 10 of 7,602; 4 of 5,710 |
| to a directory | 4,746 of 6,383; 5,790 of 9,412 | 6 of 6,329; 1 of 4,762 |

The digests share a set of 4 million bits, so a million vanished objects would keep about a fifth of the extra ones. A directory or another store as the source still protects by size.
One protection is lost: an outdated copy of an object that was overwritten with the same size, and then renamed twice. The source no longer has that content.

Test: `TestVanishedObjectKeepsOnlyThoseThatMayHaveItsContent`.
