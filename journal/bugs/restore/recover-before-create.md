# `recover` reported that formatted nodes had lost nothing

**Found by** an independent model that ran each admin command before `cluster create`. It was never released.

**Symptom.** `recover --set 0 --confirm` printed "0 lost", "this list is complete" and "The set is in service", while every request got 503. That is the command that an operator tries after [formatting replaced machines](suspects-15.md) by mistake. `status` called the cluster degraded.

**Cause.** Formatted disks count as complete, and only S3 requests and the health checks asked whether a cluster exists.

**Fix.** `recover` is refused, with the advice of the 503, if the node knows no incarnation after it has asked its peers. `status` says unavailable.

**Test.** `TestFormattedNodesServeOnlyAfterClusterCreate`.
