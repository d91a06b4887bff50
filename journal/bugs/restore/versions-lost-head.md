# versions-lost-head: `recover --delete-lost` left a key with neither an object nor a marker

Also operators-4.

**Found by** reading, and known in 0.4.0. An independent model's test then showed that the removal of an old version made another, outdated one current.

**Cause.** The recovery wrote a bare tombstone. Lifecycle rules and `undelete` passed over the key, and a removal took it for an unfinished promotion.

**Fix.** After its deletions, the command scans the set for keys without a head whose newest entry is a version, and sends each an ordinary DELETE on the condition that it has no object. The scan also finishes an interrupted command, and repairs what 0.4.0 has left. A failure is reported beside the list of deleted objects, which an error would have withheld.

**Rejected.** Promoting the previous version would serve outdated content as current. Writing the marker first needs a DELETE that skips the archival, and so a second path through the versioning protocol.

**Test.** `TestDeletionOfALostObjectAddsAMarker` fails on 0.4.0, and replaces the expected failure. The script of operators-4 held in 3 of 3 runs.

**Cost.** One more scan of the set's records. Between the deletion and the marker, the key is still in the old state.
