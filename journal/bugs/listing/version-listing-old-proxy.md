# An older proxy listed no history

A proxy from before 0.4.0 answers ListObjectVersions from blocks, which hold only the current objects. The manual told operators to upgrade first.
An independent review ran the 0.3.2 proxy against a versioned bucket with 200 objects, of which 50 had been deleted. 53 of 60 pages had 150 versions and no marker, with status 200. `undelete` would have found nothing to restore.

A proxy serves a page only while it holds a report, and forwards the request if that fails. The nodes now refuse the report of a versioned bucket unless the request has `forwards_versions`.
An older proxy then forwards all listings of that bucket, and all 60 pages were complete. The older `ls` asks only for `fresh` reports, and keeps its blocks.
A report lasts at most 2 s, which is also how long PutBucketVersioning waits before it answers.

Test: `TestOutdatedProxyGetsNoReportOfAVersionedBucket`.
