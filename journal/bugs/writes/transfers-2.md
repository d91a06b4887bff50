# transfers-2: a delayed batch delete removes the object of a later PUT

**Found by** an independent model that tested clients and connectors.

**Symptom.** Packet loss delayed a DeleteObjects until 280 ms of its timeout remained, and its close was lost. The client then wrote a late key of the batch through another node.
The batch deleted that object in 24 of 24 cases, on 0.3.0 and 0.3.1.

**Cause.** An early key used the request's only probe while the client still waited. Every later check accepted that acknowledgement, although it was older than the other write.
The check of a bucket's incarnation, an earlier attempt of a self-copy, and the wait for a load balancer's close shared the probe in the same way.

**Fix.** Each check names the time after which the client must have been open. If the first probe is older, a second one follows, also through a proxy, and the write is refused if none can be sent.
Only three bytes of a TLS response are known in advance, so there is no third. The second therefore waits until the silence is 550 ms, or 1,050 ms behind a load balancer.
A write that began later than that fails the check of the key anyway, so that probe serves all remaining keys.

The finder also suspected the shortcut that lets a forwarded write of an absent key skip the wait for its close. A large PUT announces its time with its reservation, so by reading it is not missed.
A later DELETE that had reserved and not committed was, as a unit test showed. The shortcut now needs a key without a pending write, whose idle time has not fallen between two rounds of the reservation.

**Rejected.** Refusing every key that was written after the only probe held in 3 of 3 runs of the script. By reading, two overlapping batches would then get `SlowDown` inside a 200, which SDKs do not retry (objects-2).
Reserving all keys before one probe would hold up to 1,000 writes outside admission.

**Tests.** `stale_probe_test.go` in `internal/replication/quorum`, and `TestProbeDoesNotCountAnEarlierAcknowledgement` in `internal/proxy/forward`. Each failed without the fix. The finder's script held in 3 of 3 runs.
The second round of the shortcut has no test.

**Cost.** A batch of which another client writes a key after the first probe takes at least 550 ms. On a loaded machine, pairs of simultaneous batches of the same 300 keys took a median of 0.56 to 0.61 s,
and 0.08 to 0.28 s on 0.3.1. Disjoint batches were unchanged, and none of the 120 batches had an error, with or without TLS.

**Remains.** A proxy of 0.3.1 answers the second probe from the first, so its remote clients are protected only once it is upgraded.
