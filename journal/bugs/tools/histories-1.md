# histories-1: the proxy answers 400 when a node fails during a slow upload

**Found by** an independent model that ran the history check.

**Symptom.** A node was killed while the rest of an upload needed over 10 s. The proxy answered 400 `IncompleteBody`, so boto3 did not retry.

**Cause.** After a failure the proxy discards the rest of the body for up to 10 s. It took that timeout for a fault of the client.

**Fix.** Only a failure of the body before the discard, or one that is no timeout, counts against the client. The proxy otherwise answers 503.

**Tests.** `TestTimeoutWhileABodyIsDiscardedIsNotTheFaultOfItsClient` fails without the fix. The script held in 4 of 4 runs.

**Cost.** None.

**A client that itself stalls for 60 s** also got `IncompleteBody` from the proxy, where a node answers `RequestTimeout`, which SDKs retry. The proxy now answers the same.
`TestStalledClientGetsRequestTimeout` fails without that. On real processes, a stalled PUT of 100 bytes got the old code before, and the new one after, in one run each. At 100 kB the node's own timeout had come first.
