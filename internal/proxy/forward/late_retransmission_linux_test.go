package forward

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/testkit/faults"
)

// The kernel's backoff raises the connection's timeout, as congestion would. Its own limit is out of reach, so only the proxy can reset.
func TestConnectionWithARaisedTimeoutIsResetAfterALostWrite(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp4", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	dialed, err := NewTransport(nil).(*transport).guarded.DialContext(t.Context(), "tcp", listener.Addr().String())
	requireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	if err = faults.SetPacketLoss(os.Getpid(), listener.Addr().(*net.TCPAddr).Port, faults.DropEverything); errors.Is(err, faults.ErrUnsupported) {
		t.Skip(err)
	}
	requireNoError(t, err)

	connection := setGuard(dialed, &writeAttempt{ctx: t.Context()})
	raiseRetransmissionTimeout(t, connection)
	requireNoError(t, errors.Join(connection.setRetransmissionTimeout(time.Hour), connection.SetReadDeadline(time.Now().Add(30*time.Second))))
	_, err = connection.Write([]byte("end"))
	requireNoError(t, err)
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("expected the proxy to close the connection, actual %v", err)
	}
}

// raiseRetransmissionTimeout needs a connection whose packets are lost.
func raiseRetransmissionTimeout(t *testing.T, connection *guardedConnection) {
	_, err := connection.Write([]byte("start"))
	requireNoError(t, err)
	for deadline := time.Now().Add(time.Minute); rawsocket.GetSendState(connection.socket).Timeout < 500*time.Millisecond; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the packet loss did not raise the retransmission timeout")
		}
	}
}
