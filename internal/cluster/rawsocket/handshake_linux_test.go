package rawsocket

import (
	"net"
	"testing"
	"time"
)

// The kernel dates a handshake in whole ticks, so the connections begin at different instants of a tick.
func TestUnconfirmedTimeCoversTheWholeConnection(t *testing.T) {
	for range 20 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		connectTime := time.Now()
		time.Sleep(1300 * time.Microsecond)
		accepted, err := Listener{listener}.Accept()
		if err != nil {
			t.Fatal(err)
		}
		server := accepted.(*Connection)
		transferByte(t, client, server, 0)
		server.BeginRequest()
		if expected, actual := time.Since(connectTime), server.Observe().UnconfirmedTime; actual < expected {
			t.Errorf("expected an UnconfirmedTime of at least %v, actual %v", expected, actual)
		}
		_, _, _ = client.Close(), server.Close(), listener.Close()
	}
}
