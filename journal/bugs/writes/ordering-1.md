# ordering-1: an abandoned small PUT commits after a partition within its body

**Found by** an independent model that tested the order of writes. The fix of [rewrites-7](rewrites-1.md) brought back this case of [consistency-1](consistency-1.md).

**Symptom.** A proxy was cut off after the header had reached the node. The retransmitted body replaced a later acknowledged PUT, for 4 of 4 keys.

**Cause.** The proxy relied on the node to see any delay. The node dated only the header, and two later reads of the body ended the silence.

**Fix.** If the offset header applies, the silence counts from the instant that it names, for the whole request.

**Test.** `TestRetransmittedBodyDoesNotEndTheSilenceOfABufferedWrite` fails without the fix. The script held in 3 of 3 runs.

**Cost.** A small proxied write whose body takes over 500 ms counts as delayed.

**Other bodies.** The script's options `--delete-objects` and `--complete` abandon a DeleteObjects or a CompleteMultipartUpload instead. With a small and with a streamed body, each held for 4 of 4 keys in one run, without a further fix.
