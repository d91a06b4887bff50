# W9: `/-/ready` misses a short partition, and `status` called healthy disks slow

Found by a model that reviewed the lifecycle of nodes.

## How it showed

A node that had been cut off for under 1.5 s was ready without the writes of that time. After a start of 992 nodes, `status` marked a few healthy disks as slow.

## Cause

A node learns of an absence from a gap in heartbeats. A disk's mean latency changed only with a new sample, so an idle disk kept that of its start. That this caused the marks on 992 nodes is an inference.

## Fix

A mean latency expires after a minute without a sample.

Readiness after a short partition **stays open**. It costs no data: a write that misses a disk is stored with more parity.

## Rejected and failed attempts

- No answer from the node's own state can be exact. If a partition drops only one write between two heartbeats, the node receives the same messages as in a run without that write.
- A prototype took a new sync token for each check, as a returning disk does. An idle simulated set answered after 23 to 481 ms. Each proof makes the coordinator advance every disk of the set twice.
  So a request without a signature would cause writes, and one paused coordinator would fail the check on every node of its set. That is worse than the bug.

## Tests

`TestIdleDiskForgetsItsLatency` fails without the fix. `TestKnownBugNodeIsReadyWithoutTheWritesOfAShortPartition` shows what remains.
`TestReplacementDirectlyAfterAShortPartitionLosesNothing` empties another disk on the word of that readiness.

## Cost

One lock for each sample. It was not timed.
