# connectors-14: a closed client's retransmitted DELETE destroys a later PUT

**Found by** an independent model that tested load balancers and connectors.

**Symptom.** Packets for the S3 ports were dropped for 4 s. Sixteen clients sent a DELETE, timed out, closed, and wrote their keys again
through another node. After the partition all 16 keys were gone, and 9 to 11 behind the nginx example.

**Cause.** A kernel retransmits after a close, and sends the FIN only once the data is acknowledged. The node therefore saw an open
connection whose request had just arrived.

**Fix.** A connection tracks the last instant at which its client cannot have given up: the previous response, the TLS handshake, or
the SYN-ACK, whose time follows from the kernel's first round-trip sample. If another write of the key began since then, the node
probes the client after the reservation. It sends the first two bytes of the response, which are the same for every response, and
waits for their TCP acknowledgement. A closed socket answers with a reset. The proxy probes its own clients in the same way.

**Other options.**
- The signature's date has a resolution of 1 s and comes from the client's clock. A fast clock defeats it, and a slow one or a presigned URL would be refused.
- The prototype probed only if the other write began 500 ms after that instant. That left out clients that cancel sooner (L6), and it did not cover a
  delayed TCP handshake or the link between client and proxy.
- The first version of the test passed without the fix: a client that closes before its first retransmission sends the FIN with the data.

**Tests.** `TestRetransmittedWritesDoNotReplaceLaterOnes` in `internal/testkit/e2e` drops the packets of a real node or proxy with a socket
filter, for seven kinds of write; it fails on all three routes without the fix. `probe_linux_test.go` in `internal/cluster/rawsocket` covers the handshake.
The finder's script held in 3 of 3 runs on each of its routes: TLS, plain HTTP and nginx.

**Cost.** One round trip to the client for a write whose key was written since its connection's previous response, and at the proxy for
a streamed body or a connection that was idle for 100 ms. Such a response arrives in several segments. A client whose kernel does not acknowledge
within 2 s gets 503.
