# interfaces-2: a sync by time keeps stale content

**Found by** an independent model that tested the interfaces. It is not fixed.

**Symptom.** An overwrite of the same size begins at time 0 and ends at time 3. A sync that compares only sizes and times then skips the key for good, in one of two ways.

| at time 1 or 2 | the next sync needs |
| --- | --- |
| the uploader's file changes (1) | a `Last-Modified` below 1 |
| another job downloads or copies the old object (2) | a `Last-Modified` above 2 |

**Why no server can fix it.** Both can happen in one run, and the server never sees the first. No time satisfies both. The store follows S3 and uses time 0 ([clients-3](clients-3.md)), except after a server-side copy ([requests-1](../writes/requests-1.md)).
The release before that used time 3, and so failed the first row and passed the second.

**Test.** The finder's script, as an expected failure. A comparison of checksums, such as `rclone sync --checksum`, does not depend on the times.
