# interfaces-4: a download through the proxy is aborted when it slows down

**Found by** an independent model that tested the interfaces. [connectors-7](connectors-7.md) had predicted it.

**Symptom.** A client read 40 MiB at full speed, and then 8 KiB/s. Four of eight downloads were aborted.

**Cause,** by reading. The fast phase grew the proxy's receive buffer, whose window then opened only after more than the node's 60 s.

**Fix.** The proxy marks its GETs, and a node allows those an hour without progress. The proxy applies the 60 s to its own client. A fixed receive buffer was rejected, because it would limit every fast download.

**Test.** `TestProxiedDownloadMayStallForLonger` fails without the fix. The script held in 3 of 3 runs.

**Cost.** A paused proxy keeps its downloads open for an hour, unless other requests wait for their slots. Then a node still closes one after 10 s without progress.
