# commits-2c: a former machine takes its node from a frozen successor (open)

**Found by** reading, by the model that fixed [commits-2b](commits-2b.md). Another model then ran it on real processes.

**Symptom.** The other nodes have the former cluster file, and the former machine boots while the newer one is frozen: stopped, with new connections dropped. It took the node in 4 of 4 runs.
The newer machine stops serving after it has resumed. A process that is only stopped is not displaced, because its kernel still accepts the dial.

**Cause.** A frozen machine is as silent as one that is switched off.

**Does it lose data?** No run showed that. The script `commits/2d` freezes the successor and a gateway under load, just after writes whose quorum needed the successor's disk. Both resume with queued reads, after later writes that one more node has missed.
It then reads every key with each node of the set stopped in turn. No read was stale and no write was lost in 4 of 4 runs.
By reading, the former machine's catch-up registers a higher boot number, which voids the successor's replies, and the set had `Q` healthy disks without it. Several displaced successors in one set were not run.

**Why it stays.** A longer silence only moves the limit. Requiring an answer from the successor would bar the return from a failed machine, which is its purpose. Only a confirmation by the operator could tell the two apart, and that would be a new command.

**Cost.** One disk of each of the node's sets catches up, and its sets tolerate one failure less until it has rebuilt its shards.

**Test.** The script `commits/2c` is expected to fail.

**How to avoid it.** Stop and empty a former machine, and give every node the newest cluster file.
