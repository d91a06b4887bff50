# A drive that hung during a scrub kept its node from stopping

**Found** by an independent model's test of 0.4.0.

**How it showed.** After SIGTERM the node closed its ports and never ended. After SIGKILL the blocked thread kept the lock of the state directory, so the next process was refused, and all the node's disks stayed down.

**Cause.** `Core.Close` waited for its background tasks without a timeout. Only the closing of the disks, which came after that, gave up on a hung drive.

**Fix.** It waits for 10 s, and then closes the disks and releases the lock.

**Wrong guess:** the first test blocked reads of shard files, and passed without the fix. Those run in a handler of their own; the task blocks when it opens the file.

**Test:** `TestNodeStopsWhileItsScrubReadsAHungDrive`.
