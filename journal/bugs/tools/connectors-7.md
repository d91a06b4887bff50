# connectors-7: a slow download through the proxy was aborted

**Found by** an independent model that tested connectors. A download at 4 KiB/s ended after 9 to 12 MB through a proxy, and completed from a node.

**Cause.** The first guess, a fixed write deadline in the proxy, was wrong: its sockets already extend that deadline. By reading, it is the node that gives up. The proxy put 512 KiB at a time into a
send buffer of megabytes, and read nothing from the node for minutes while that drained.

**Fix.** `pacedReader` reads 32 KiB at a time, and limits the unsent data of the client's socket to the same (`TCP_NOTSENT_LOWAT`). Both grow to 512 KiB while the client is fast.

**Tests.** `TestSlowDownloadIsReadSteadilyFromTheNode` has 128 s between two reads without the fix. `TestUnsentLimitBoundsTheSendQueue` covers the socket. The script held in 3 of 3 runs.

**Cost.** The first 16 MiB of a download take more system calls. That was not timed.

**Limit, by reading.** The proxy's kernel opens its receive window in steps that grow with its buffer. A connection that has carried a fast download therefore needs a higher rate to show progress, as a direct client's does.
