# syncs-12: under packet loss between HAProxy and a node, a write that timed out replaces a later one

**Found by** an independent model that tested the clients and connectors.

**Symptom.** With half of the packets between HAProxy and its node lost, 1 to 5 of about 75 timed-out PUTs replaced an acknowledged one. The client's close had reached HAProxy at once.
The fix of [syncs-11](syncs-11.md) covered a known client's small write (0 of 292), but not a client's first request (5 of 71) or a body of 300 kB (2 of 16, with every close dropped).

**Cause.** A packet capture of two lost keys showed it. HAProxy 2.6 had retried its connection, and completed the TLS handshake although its client had closed. It then sent the request, a close notification and a reset within a millisecond.
The last two were lost, and neither is retransmitted. The node waited 1 s for a close, and did not probe, because the handshake was newer than the other write. That proves nothing for a load balancer, which holds requests across handshakes.

**Wrong guess.** The report assumed that HAProxy's open socket answers the probe. The socket was closed, and no probe was sent. The example configuration was not at fault.

**Fix.** A forwarded write whose key may have been written after its `x-amz-date` probes the load balancer after that wait, however new the connection is. It also does so if it has been at the node too long to wait.

**Tests.** `TestForwardedWriteProbesANewConnectionAfterALaterWrite` fails without the fix. `12_abandoned_put_under_backend_loss.py` (first requests) and `12_large_put_after_lost_reset.py` each held in 3 of 3 runs.
A large body under random loss held even without the fix, so the second script drops selected packets.

**Cost** (by reading). One round trip to the load balancer for such a write, and a 503 if that takes over 2 s.

**What remains** (by reading) is [L6](L6.md): a presigned URL has no signing time, a client's clock may lead by more than its timeout, and a load balancer may keep its socket open.
