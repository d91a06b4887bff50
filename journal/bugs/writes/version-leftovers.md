# What interrupted requests left in a key's history

An independent review found these by reading, before versioning was released. The tests are in `store/object/version_faults_test.go`.
The random schedules had missed all three: their checker lets a failed request take effect at any later time, and they remove no version under a condition.

## A key with neither its marker nor its object

The removal of a marker deleted its entry, and then promoted the version below. A client that disconnected in between left a key that answered 404, and had no marker for a second run or for `undelete` to find.
On a real cluster of 4 nodes, 27 of 300 removals whose connection was closed after a random 0 to 150 ms ended so.

| option | verdict |
| --- | --- |
| Finish the removal after the client has left. | It does not cover a crash of the gateway. |
| Let readers promote such a version. | Every 404 and every listing would have to write. |
| Promote first, which hides the marker, and then delete its entry. | Chosen. It adds the step that the removal of a current object has already. |

Test: `TestInterruptedRemovalOfAMarkerLeavesTheMarkerOrTheObject`.

## A failed delete took effect after a later write

A DELETE that failed after its marker was stored left the object current, and the marker hidden above it. The next write made the marker part of the history, with its old time.
Removing that write then deleted the object instead of restoring it, although G1 lets a failed write take effect only until its key is written again. An expiry by age would have counted the object as noncurrent since the failed delete.

Whatever replaces a live head now deletes the entries above it, under its promise. The promise's replies show whether there can be any, so an ordinary write needs no further call.
A marker whose commit is still on its way, or is on too few disks for that quorum, escapes. Closing that would need a promise on the range of a key's entries.

The first form of this fix had [a bug of its own](../../reviews/review-testers-0.4.0.md#a-delete-took-effect-without-its-marker), versions-marker-1: a promise does not exclude an earlier DELETE, so a reader could complete it after its marker was deleted.
A write that finds a hidden marker above its source's counter now first reproposes the source above that marker, and starts over. Either the DELETE wins and keeps its marker, or it can no longer win.
That write therefore needs the space for a reproposal, and a readable object. It keeps the key's lock: a review showed that otherwise all queued writes repropose at once, and refuse each other. Test: `TestLosingWriteKeepsTheMarkerOfAWinningDelete`.

The fix masked a broken variant, "a removal ends at its promotion", so its test now also delays the archive until after the next write.

Test: `TestMarkerOfAFailedDeleteDoesNotOutlastTheNextWrite`.

## A removed version returned after a retry with `If-Match`

A removal with a condition answered 204 as soon as it found the version absent. If its first attempt had deleted the entry and failed before it excluded a pending promotion, that promotion made the version current after the acknowledgement.
An absent version now goes through the steps of a removal too.

Test: `TestRetryOfAConditionalRemovalFinishesIt`.
