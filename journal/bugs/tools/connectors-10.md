# connectors-10: the proxy aborted transfers from a node at its connection limit

**Found by** an independent model that tested connectors. With `s3.max_connections` at 8, 13 to 16 of 40 downloads through a proxy ended early.

**Cause.** A node whose connections are all busy accepts no health check. After three timeouts the proxy cancelled every request to that node, without regard to their data.

**Fix.** A request is not cancelled while it waits for its own client, or has moved data within 6 s. A request without data, such as one in the accept queue, waits while others to that node move data.
That wait ends after 60 s: the socket buffers of a paused node can feed a slow download for much longer, so data alone does not prove that the node runs.

**Tests.** `TestTransfersOutlastUnansweredHealthChecks` and `TestDownloadFromASilentNodeIsAborted` fail without the fix. In 3 of 3 runs of the script, all 40 downloads completed.

**Cost.** Beside a slow transfer, a write to a paused node can take up to 60 s to fail instead of 6 s.
