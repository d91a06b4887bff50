# faults-1: a hung state volume blocks every stored access key

**Found by** an independent model that tested the core.

**Symptom.** After any key was added, a node with a frozen state volume answered only the root key, and stayed ready.

**Cause.** The only goroutine that reads the keys also wrote the file of revocations, under its mutex.

**Fix.** A goroutine of its own writes the file. A read that has changed it waits for at most 1 s, and the next read repeats a failed write.

**Test.** `TestHungStateVolumeBlocksNoLookup` fails if that wait has no bound. The finder's script held in 3 of 3 runs.

**Cost.** If the write takes over 1 s, a revocation is in effect before it is saved. The finder also suspects a gateway's write of its placement table, which was not examined.
