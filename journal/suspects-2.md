# suspects-2: a multipart upload takes effect twice

Also suspects-14, W6 and A10.

**Found by** an independent model that tried to reproduce suspected bugs.

**Symptoms.**
- A client disconnected, or its gateway was cut off, just after a completion had committed. The upload stayed open, and the SDK's repeat replaced a later PUT or revived a deleted key.
- A completion and a concurrent abort both succeeded in 487 of 600 races, and the aborted upload replaced the object.

**Cause.** Nothing decided how an upload ends. Each request read the upload's record and then wrote unconditionally, each completion under a new counter.

**Fix.** Before its commit, a completion proposes its counter to a consensus sequence of the upload, in the new key space `v`. An abort proposes itself.
- A repeat commits under the decided counter, so it stays below every later write. If the key has that version or a higher one, it only ends the upload.
- An abort that finds a decided completion waits 2 s for its commit. It then reproposes the key's current version above that counter, which excludes the commit for good, and
  takes the next slot. In the prototype it got 503 until the next purge, which never comes while the crashed node is down.
- After a purge has passed the counter, an absent key may mean "never committed" or "committed and deleted". Each purge therefore first records the counters that no disk
  has committed, and only such a record, or an older live object, allows a new counter. A proposer that was paused across the purge records its own.
- A completion is acknowledged only once its upload has ended.

Running the clean-up without the request's context would not have been enough: a crash between the two writes has the same effect.

**Tests.** In the simulation, `TestUploadTakesEffectOnceAcrossACrash` and `TestLateCompletionTakesEffectOnce` crash or pause the gateway before and within each of its writes, for a new key, an
overwrite and a copy onto itself, with and without purges. Four broken variants must fail them. `TestUploadRacesLeaveAWholeObjectOrNone` now forbids two winners.
`TestExpiry` dropped every scan to make a clean-up fail; it now drops only the scans of parts, because consensus scans too.

**Cost.** A completion or an abort takes about ten more quorum operations, and each purge one scan. An interrupted completion can still lose its upload, which then gets 404 and
must be sent again: if its key is written before the repeat, or if the purge cannot write its record within 2 s, as on full disks. The purge must not wait for that, because full disks need it.
