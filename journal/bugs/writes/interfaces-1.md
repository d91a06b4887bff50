# interfaces-1: behind the nginx example, an abandoned write with a body replaces a later one

Also interfaces-6.

**Found by** an independent model that tested the interfaces.

| id | symptom | cause | fix |
| --- | --- | --- | --- |
| interfaces-1 | After a partition or a paused node, up to 25 of 40 abandoned writes committed. | nginx logged them as 200. While it streams a body, it misses a close that arrives with the last bytes. | The example buffers each body, after which nginx sees that close. |
| interfaces-6 | Behind either example, a PUT that was retransmitted after 53 s revived a deleted key. | The wait for the close ([L5](L5.md)) was skipped for an absent key, and the tombstone had been purged. | It is skipped only if no purge has passed the time of the signature. |

With buffering alone, the partition still lost a PUT in 5 of 27 runs on a saturated machine, now with status 499. In the one that was traced, the node had waited its whole 300 ms without a close, as it had for four
other requests at that moment, so nginx had probably stalled. The wait is now 1 s. A load balancer that stalls for longer is [L6](L6.md).

**Tests.** `TestForwardedWriteWaitsForALateCloseAfterAPurge` fails without either change to the node. `TestClientCloseWithTheLastByteReachesTheNodeBehindNginx` fails without the buffering.
The partition of PUTs then held in 10 of 10 runs on shared cores, and each other variant of the three scripts in 3 of 3.

**Cost.** nginx writes a body above 256 KiB to its disk, and sends it on only when it is whole. A forwarded write waits 1 s if its key was written after its signature, or may have been:
that includes new keys on a busy cluster if the client's clock is over 30 s behind.
