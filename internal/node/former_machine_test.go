package node

import (
	"net"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/testkit/slowtest"
)

// openListener returns a listener that accepts nothing yet, and a table entry with its address.
func openListener(t *testing.T) (net.Listener, layout.Member) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener, layout.Member{Name: "successor", Host: "127.0.0.1", RPCPort: listener.Addr().(*net.TCPAddr).Port}
}

func startEndpoint(t *testing.T, node layout.NodeIndex) (*rpc.Endpoint, layout.Member) {
	listener, member := openListener(t)
	addresses := make([]string, node+1)
	addresses[node] = listener.Addr().String()
	endpoint, err := rpc.NewEndpoint(rpc.Config{Node: node, Addresses: addresses, Secret: make([]byte, rpc.SecretBytes)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(endpoint.Close)
	endpoint.Serve(listener, new(rpc.Mux))
	return endpoint, member
}

func TestSuccessorIsStoppedIfAnotherKnownProcessHasItsAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	endpoint, atFormerMachine := startEndpoint(t, 0)
	_, atSuccessor := startEndpoint(t, 0)
	_, atOtherNode := startEndpoint(t, 1)
	_, atPausedProcess := openListener(t)
	for name, test := range map[string]struct {
		current   layout.Member
		isStopped bool
	}{
		"the former machine": {atFormerMachine, true},
		"another node":       {atOtherNode, true},
		"the successor":      {atSuccessor, false},
		"a paused process":   {atPausedProcess, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := &server{endpoint: endpoint}
			var err error
			for range 5 { // On an overloaded machine, the dial or the handshake can time out.
				if err = s.checkSuccessorStopped(t.Context(), test.current); (err == nil) == test.isStopped {
					return
				}
			}
			t.Errorf("expected isStopped=%t, actual error %v", test.isStopped, err)
		})
	}
}
