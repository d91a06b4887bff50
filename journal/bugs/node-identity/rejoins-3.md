# rejoins-3: a reused address keeps a node from its former machine

Found by an independent model that tested the fix of [commits-2](commits-2.md).

**Symptom.** The newer machine was stopped, and a gateway had its address. The former machine exited with "NAME is still running".

**Cause.** Any accepted TCP connection counted as the newer machine.

**Fix.** It counts as stopped if a handshake there shows another node of the cluster.

**Tests.** The script `rejoins/3` showed the bug to its finder in 2 of 2 runs, and held in 3 of 3. `TestOnlyAHandshakeShowsAnotherNodeAtAnAddress` covers the probe, and `TestSuccessorIsStoppedIfAnotherKnownProcessHasItsAddress` its use. A later check showed that both fail without the fix.

**Limits.** Any other listener still blocks the return, and the error now says so: a paused node, or one with other secrets, fails the handshake too. The former machine's own listener [no longer does](tentative-1.md).
