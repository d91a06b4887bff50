# rewrites-1: six regressions and a gap of the write fixes

Also rewrites-2 to rewrites-7. No release had the regressions.

**Found by** an independent model that tried to break those fixes.

| id | fix that caused it | symptom | cause | fix | test besides the script |
| --- | --- | --- | --- | --- | --- |
| 1 | [interfaces-1](interfaces-1.md) | Behind nginx, [clients-3](../clients/clients-3.md) returned. | The node saw a buffered upload only at its end. | nginx sends the request's duration, and the object is dated by it. | `TestBufferedUploadHasItsStartTime`, `TestRequestTimeHeaderDatesItsObject`, `TestClientUploadKeepsItsStartTimeBehindNginx` |
| 2 | the same | A PUT that outlasts its presigned URL or 15 minutes gets 403. | The same. | See [its entry](../clients/rewrites-2.md). | |
| 3 | [requests-3](requests-3.md) | A long upload's object could not be resumed by date, and counted as modified since the second of its end. | Nearly every long upload of a new key spans a purge. | `If-Range` ignores the end, and only dates before it count. | `TestDatesOfAnUploadThatSpannedAPurge` |
| 4 | interfaces-1, [A12](A12.md) | With slow client clocks, half of the copies onto a busy key failed. | Each PUT waited 1 s, and the copy read its source after 250 ms. | A restarted copy waits in full, and so does an overtaken forwarded write for its successor. | `TestRestartedSelfCopyWaitsForASlowWrite` |
| 5 | [consistency-1](consistency-1.md) | After congestion, a late retransmission still replaced a later PUT. | The kernel always sends its first retransmission, here after 3 s. | If that timeout is high, the proxy resets the connection before it. | `TestConnectionWithARaisedTimeoutIsResetAfterALostWrite` |
| 6 | [X3](../tools/X3.md) | Requests to a silent node hung once it was replaced. | Their checks went to the replacement. | A request checks the address that it was sent to. | `TestRequestToAReplacedSilentNodeIsGivenUp` |
| 7 | consistency-1 | On a saturated link, 2% of small PUTs got 503. | Two lost packets ended the connection. | A node reports that the header of [L5](L5.md) applies, and small writes to it then need no timeout, except the first of a connection. | `TestSmallWriteIsRetransmittedIfItsNodeSeesTheDelay` |

The scripts of all but 2 held in 3 of 3 runs, and the tests of 1, 3, 5 and 7 were seen to fail without their fixes. The fix of 7 caused [ordering-1](ordering-1.md). The first fix of 7 also exempted new connections, and assumed a delay of 64 s after a lost handshake packet.
The history harness then found a write that was refused although nobody else wrote its key. Its correction caused [ordering-2](ordering-2.md), and was undone.

The case of 5 in which the proxy is also paused has [its own entry](rewrites-5.md).

**Cost.** One more header on each small forwarded write's response.

**Two other reports of the history harness,** in runs after these fixes.

- A 503 during a drain. The node's log shows that it was sent 14 s before the drain, without a quorum; it arrived 25 s late.
- A direct copy that its client had closed after 5 ms replaced the next PUT, once, while the harness was starting programs to change a partition. The cause is not proven. A child process holds its parent's
  sockets between fork and exec, so the close may not have happened yet: in a separate program, 111 of 4,101 sockets stayed open for up to 5 ms beside forks, and 0 of 4,486 without. With a shutdown before each close, one further run held.
