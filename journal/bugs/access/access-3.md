# access-3: unsigned stalled requests lock everyone out of a node or proxy

**Found by** an independent model's test of 0.4.0.

**Symptom.** 4,096 connections that announced a body and never sent it kept the root key out for as long as they stayed.

**Cause.** net/http drains an unread body, and answers `OPTIONS *`, an unknown `Expect` and a malformed request, with no deadline. The limiter never closed a connection with an active request. A proxy renewed its 60 s with each byte.

**Fix.** The server has a default deadline for reads and for writes, which handlers replace. At the limit, a request keeps its connection only if it is authentic or the server is working on it ([decision](../../decisions/cluster/unauthenticated-connections.md)). A proxy requires 32 KiB a minute, as a node does. The RPC port cancels its oldest handshake at its limit.

**Test.** `TestEveryConnectionStateHasADeadline`, `TestUnauthenticatedRequestsDoNotExcludeOthers`, `TestSignatureProtectsOnlyItsOwnRequest`, `TestSeriesOfUnauthenticatedRequestsLosesItsKeepAlive`, `TestForwardedBodyMustMakeProgress` and `TestSilentConnectionsDoNotKeepTheHandshakeSlots` fail without it. The finder's script held in 3 of 3 runs.

**Cost.** A proxy verifies the signature of each request that it forwards. The decision has the measurements.

The first version caused or left [gateways-2, gateways-3 and gateways-5](gateways-2.md).

The fix also put a wrong limit into the manual (gateways-7): a refused body is read for 10 s, as before. The 30 s are only the default for paths without a handler.
