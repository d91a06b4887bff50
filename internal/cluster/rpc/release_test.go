package rpc

import (
	"crypto/tls"
	"testing"
)

func TestPeerOfAnotherProtocolVersionIsNamedAsIncompatible(t *testing.T) {
	listeners, addresses := openListeners(t, 2)
	caller := startNode(t, Config{Addresses: addresses}, listeners[0])
	config := caller.identity.newTLSConfig([]string{"shardwalk/1/control", "shardwalk/1/bulk", "shardwalk/2/control", "shardwalk/2/bulk", "shardwalk/3/control", "shardwalk/3/bulk"}, func(peerIdentity) error { return nil })
	t.Cleanup(func() { _ = listeners[1].Close() })
	go func() {
		for {
			conn, err := listeners[1].Accept()
			if err != nil {
				return
			}
			_ = tls.Server(conn, config).HandshakeContext(t.Context()) // The caller's side of the failure is checked.
			_ = conn.Close()
		}
	}()
	expectResult(t, startEcho(echoMethod, caller, 1, 1), ErrUnreachable)
	if !caller.log.containsText("incompatible release") {
		t.Error("the caller's log does not name the cause")
	}
}

func TestCallerOfAnotherProtocolVersionIsNamedAsIncompatible(t *testing.T) {
	for _, protocol := range []string{"shardwalk/2/control", "shardwalk/3/control"} {
		listeners, addresses := openListeners(t, 1)
		callee := startNode(t, Config{Addresses: addresses}, listeners[0])
		dialer := tls.Dialer{Config: callee.identity.newTLSConfig([]string{protocol}, func(peerIdentity) error { return nil })}
		_, err := dialer.DialContext(t.Context(), "tcp", addresses[0])
		if alert := getPeerAlert(err); alert == nil || alert.Error() != errNoApplicationProtocol.Error() {
			t.Errorf("expected the alert that release 0.2.0 recognizes, actual %v", err)
		}
		if !callee.log.containsText("incompatible release") {
			t.Error("the callee's log does not name the cause")
		}
	}
}
