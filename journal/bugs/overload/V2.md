# V2: an upload counted toward the limit before its body had arrived

**Found by** an independent model that compared the tests before and after commit 395c655. At a limit of 1, a complete upload waited 500 ms for one that had sent only its header.

**Cause.** A request counted from its admission, which precedes the body.

**Fix.** The first read of a body of up to 256 KiB suspends the request's slot, which still bounds its memory. At the end of the body the request waits for the limit again.
It precedes the waiters of its own flow, so a flood still queues where it can be refused. While slots are free, flows are compared by their unsuspended slots.

**Tests.** All three fail without the fix. The last two have 40 clients for each key, bodies that take 90 ms, and a limit that allows 200 uploads a second.

| test | before | after |
| --- | --- | --- |
| `TestUploadDoesNotCountTowardTheLimitBeforeItsBodyArrives` | 500 ms | no wait |
| `TestLimitAppliesToSmallUploadsOnceTheirBodyHasArrived` | 20 a second | 146 |
| `TestAccessKeysShareTheLimitWhateverTheDelayOfTheirBodies` | 10 a second | at least 66 of a share of 100 |

**Failed tries.** A comparison of all held slots left the key with slow bodies 18 uploads a second. The deleted test expected the full 200, but the next bodies start only once
no complete upload waits. Letting waiters go first for the duration of one body gave 146 to 148, and was dropped.

**Cost.** A second wait of up to 5 s, after which the upload runs above the limit. No script shows this bug, and the throughput on real nodes was not measured.
