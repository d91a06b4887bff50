# suspects-2: a multipart upload takes effect twice

Also suspects-14, W6 and A10.

**Found by** an independent model that tried to reproduce suspected bugs.

**Symptoms.**
- A client disconnected, or its gateway was cut off, just after a completion had committed. The upload stayed open, and the SDK's repeat replaced a later PUT or revived a deleted key.
- A completion and a concurrent abort both succeeded in 487 of 600 races, and the aborted upload replaced the object.

**Cause.** Nothing decided how an upload ends. Each request read the upload's record and then wrote unconditionally, each completion under a new counter.

**Fix.** Before its commit, a completion proposes its version to a consensus sequence of the upload, in the new key space `v`. An abort proposes itself.
A disk that accepts a multipart object stores a completion marker, in the key space `w`, in the same step.
- A request that loses a slot waits up to 2 s for the winner to end the upload. If the marker then shows that the winner has committed, it only ends the upload.
- Otherwise it takes the next slot with a new version. First it excludes a late commit of the winner: by a promise if the key has a newer version, and by a reproposal
  of the older one if it is an abort or has other parts.
- A completion is acknowledged only once its upload has ended.

Running the clean-up without the request's context would not have been enough: a crash between the two writes has the same effect.
The first design had no markers, and caused [three regressions](core-5.md).

**Tests.** In the simulation, `TestUploadTakesEffectOnceAcrossACrash` and `TestLateCompletionTakesEffectOnce` crash or pause the gateway before and within each of its writes, for a new key, an
overwrite and a copy onto itself, with and without purges. Four broken variants must fail them. `TestUploadRacesLeaveAWholeObjectOrNone` now requires exactly one outcome.
`TestExpiry` dropped every scan to make a clean-up fail; it now drops only the scans of parts, because consensus scans too.

The scripts for the disconnect and for the race held in 3 of 3 runs. The one for the cut-off gateway requires 200, and is inconclusive because the completion now gets 503.

**Cost.** A completion or an abort takes about a dozen more quorum operations. The repeat of an interrupted one waits for 2 s.
