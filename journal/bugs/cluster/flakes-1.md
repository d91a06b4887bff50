# flakes-1: listeners use Multipath TCP where the kernel has it

**Found by** a model that repeated the tests, on a kernel with `net.mptcp.enabled = 1`.

**Symptom.** Three tests that drop packets failed in every run: `TestUnconfirmedTimeIncludesADelayedHandshake`, `TestEndOfAWriteIsNotRetransmittedForLong` and
`TestConnectionWithARaisedTimeoutIsResetAfterALostWrite`. `SO_ATTACH_FILTER` on a listener returned `EOPNOTSUPP`.

**Cause.** Since Go 1.24, `net.Listen` opens a Multipath TCP socket if it can. A node or proxy therefore also accepted such connections from clients that ask for them.
The checks of [write order](../../../docs/design/write-order.md) read the timestamps and queues of one TCP connection, and were never tested with several subflows. No wrong answer was shown.

**Fix.** `godebug multipathtcp=0` in `go.mod`, which applies to the executable and to every test.

**Test.** `TestListenerDeclinesMultipathTCP` fails with `GODEBUG=multipathtcp=2` on such a kernel. The three tests pass unchanged.

**Cost.** A client that asks for Multipath TCP gets plain TCP.
