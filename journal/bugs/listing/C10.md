# C10: a page behind many tombstones could fail with every retry (the delay remains)

**Found by** the benchmark of a mass delete, as a delay of up to 9.8 s. A simulation with slow messages then showed worse: a page of one key behind 6,000 tombstones took 90 minutes.

| cause | fix |
| --- | --- |
| The walks of a page grow eightfold, but started again at the page's size after each second. Where one walk took that long, each passed two tombstones. | The size carries over, also through shared walks. After a walk of over 1 s it moves toward 1,024 records. That page now takes about 30 s. |
| A page of ListObjects or ListObjectVersions cannot end before its first key. Its client timed out, and each retry started over. | After 15 s the node sends status 200 and the root's start tag, and then a space after each walk. A proxy forwards such a page after 10 s. |

A later failure aborts the connection and leaves the root element open, so that no parser can take it for an empty listing.

**Test.** `TestPageBehindManyTombstonesEndsAndKeepsItsConnectionAlive` fails without the fixes.

**Real nodes.** One run each, with 40,000 tombstones before one key, on four nodes whose drives were slowed 3,000 times:

| client | before | after |
| --- | --- | --- |
| boto3 ListObjects and ListObjectVersions | read timeout at 60 s | the key, after 53 and 59 s |
| s3cmd, rclone, mc | the key, after 58, 61 and 92 s | the key, after 50, 64 and 68 s |

**Cost.** The messages of shared walks have one more field each. A page that fails after its keep-alive has no error code, and one that succeeds is not compressed.

**Left.** A page still reads every tombstone before its first key: `TestKnownBugFirstPageWalksTombstonesInSequence`.
