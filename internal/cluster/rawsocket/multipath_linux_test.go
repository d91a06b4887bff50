package rawsocket

import (
	"net"
	"testing"
)

// Without the godebug line of go.mod, a listener accepts Multipath TCP wherever the kernel has it.
func TestListenerDeclinesMultipathTCP(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var dialer net.Dialer
	dialer.SetMultipathTCP(true)
	client, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if isMultipath, err := client.(*net.TCPConn).MultipathTCP(); isMultipath || err != nil {
		t.Errorf("expected plain TCP, actual isMultipath=%t, error %v", isMultipath, err)
	}
}
