# A7: a download waits for a moving disk only at its first stripe

With A8, W2 and the scrub after a future date, which came from the same kind of reading.

**Found by** a model that reviewed the handoffs, by reading.

**Symptom.** In a simulation, a download that lost a data disk while its parity disk awaited its handoff was cut off.

**Cause.** The wait was a restart of the whole read, which is impossible after the first byte.

**Fix.** Each stripe waits by itself, for up to about 10 s.

**Test.** `TestDownloadWaitsForAMovingDiskAtAnyStripe` fails without the fix. There is no script.

| other lead | result |
| --- | --- |
| A8: an upload that stalls across a switch finds the old disks deleted | The lease of an upload now keeps them. `TestStalledUploadOutlastsAMove` passed without a further change. |
| W2: a child purges the tombstones of keys that every set stores, while a sibling copies them | Refuted by reading. Those keys are bucket fences and copies of bucket decisions, and nothing deletes either. |
| A scrub that ended at a future date postpones the next | True if the node restarts more often than it scrubs. The stored date is now moved back to the present. `TestScrubsContinueAfterAFutureDateIsCorrected` fails without that. |

**Cost.** None.
