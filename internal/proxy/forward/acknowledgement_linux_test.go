package forward

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/s3/s3api"
	"shardwalk/internal/testkit/faults"
)

// newObservingNode is newNode with a presence.Observer for each connection.
func newObservingNode(t *testing.T, serve http.HandlerFunc) *httptest.Server {
	node := newNode(t, presence.TrackRequests(serve).ServeHTTP)
	node.Listener = rawsocket.Listener{Listener: node.Listener}
	node.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return presence.NewContext(ctx, rawsocket.UnwrapConnection(connection).(presence.Observer))
	}
	return node
}

// If earlier bytes could be retransmitted together with the last, the node would not see how long ago the client was probed.
func TestClientIsProbedAfterTheNodeHasAllButTheLastByte(t *testing.T) {
	const bodySize = maxBufferedBodyBytes + 1
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		for _, contentLength := range []int64{bodySize, -1} {
			node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
				if size, err := io.Copy(io.Discard, request.Body); size != bodySize || err != nil {
					t.Errorf("the node read %d bytes, error %v", size, err)
				}
			})
			start(node)
			skipWithoutPacketLoss(t, node)
			var connection atomic.Pointer[guardedConnection]
			var probeCount atomic.Int32
			ctx := httptrace.WithClientTrace(presence.NewContext(t.Context(), probedClient{func() {
				if probeCount.Add(1); rawsocket.GetSendState(connection.Load().socket).HasUnacknowledgedData {
					t.Errorf("%s, contentLength=%d: the client was probed before the node had the body", name, contentLength)
				}
			}}), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
				connection.Store(rawsocket.UnwrapConnection(info.Conn).(*guardedConnection))
			}})
			lossErrors := make(chan error, 1)
			startLoss := sync.OnceValue(func() error {
				err := setPacketLoss(node, faults.DropEverything)
				time.AfterFunc(100*time.Millisecond, func() { lossErrors <- setPacketLoss(node, faults.DropNothing) })
				return err
			})
			request := httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/key", newSizedBody(bodySize, func(int) error { return startLoss() }))
			request.ContentLength = contentLength
			forwarder := newTestForwarder(t, NewTransport(node.Client().Transport.(*http.Transport).TLSClientConfig), node.URL)
			requireNoError(t, forwarder.Forward(httptest.NewRecorder(), request))
			requireNoError(t, <-lossErrors)
			if probeCount.Load() != 1 {
				t.Errorf("%s, contentLength=%d: expected 1 probe, actual %d", name, contentLength, probeCount.Load())
			}
		}
	}
}

func skipWithoutPacketLoss(t *testing.T, node *httptest.Server) {
	if err := setPacketLoss(node, faults.DropNothing); errors.Is(err, faults.ErrUnsupported) {
		t.Skip(err)
	}
}

// The kernel's backoff raises the connection's timeout, as congestion would. The write has no offset header, as across NAT.
func TestSmallWriteWaitsForItsAcknowledgementIfTheTimeoutIsRaised(t *testing.T) {
	node := newNode(t, func(http.ResponseWriter, *http.Request) {})
	node.Start()
	t.Cleanup(node.CloseClientConnections)
	skipWithoutPacketLoss(t, node)
	dialed, err := NewTransport(nil).(*transport).guarded.DialContext(t.Context(), "tcp", node.Listener.Addr().String())
	requireNoError(t, err)
	defer dialed.Close()
	// The response shows that the node has accepted the connection, which the packet loss needs.
	_, err = io.WriteString(dialed, formatRequest(http.MethodDelete, 0))
	requireNoError(t, err)
	_, err = dialed.Read(make([]byte, 1))
	requireNoError(t, errors.Join(err, setPacketLoss(node, faults.DropEverything)))
	raiseRetransmissionTimeout(t, dialed.(*guardedConnection))

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	attempt := &writeAttempt{ctx: ctx, isReplayable: true}
	attempt.isAtEnd.Store(true)
	if _, err := io.WriteString(setGuard(dialed, attempt), "end"); !errors.Is(err, context.DeadlineExceeded) || attempt.hasAdmitted {
		t.Errorf("expected the last byte to be withheld until the deadline, actual hasAdmitted=%t, error %v", attempt.hasAdmitted, err)
	}
}

// The client has just completed its handshake, and its close is lost.
func TestRemoteClientIsProbedBeforeEachWrite(t *testing.T) {
	for clientAddress, expectedStatus := range map[string]int{"127.0.0.1": http.StatusOK, "127.0.0.2": http.StatusBadGateway} {
		forwarder := newTestForwarder(t, NewTransport(nil), startNode(t, func(http.ResponseWriter, *http.Request) {}))
		proxy := httptest.NewUnstartedServer(nil)
		proxy.Listener = rawsocket.Listener{Listener: proxy.Listener}
		proxy.Config = s3api.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if forwarder.Forward(writer, request.WithContext(presence.NewContext(request.Context(), closedClient{}))) != nil {
				writer.WriteHeader(http.StatusBadGateway)
			}
		}))
		proxy.Start()
		t.Cleanup(proxy.Close)
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientAddress)}}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, proxy.URL+"/bucket/key", nil)
		requireNoError(t, err)
		response, err := (&http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}).RoundTrip(request)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode != expectedStatus {
			t.Errorf("clientAddress=%s: expected status %d, actual %d", clientAddress, expectedStatus, response.StatusCode)
		}
	}
}

// The last segment of the handshake is lost, so the node retransmits its own and cannot date the connection.
func TestWriteAfterARetransmittedHandshakeIsNotDelayed(t *testing.T) {
	const dropAcknowledgements faults.PacketLoss = 0x10
	silences := make(chan time.Duration, 1)
	node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
		silences <- presence.Observe(request.Context()).Silence
	})
	node.Start()
	skipWithoutPacketLoss(t, node)
	requireNoError(t, setPacketLoss(node, dropAcknowledgements))
	pools := NewTransport(nil).(*transport)
	dialed, err := pools.guarded.DialContext(t.Context(), "tcp", node.Listener.Addr().String())
	requireNoError(t, err)
	defer dialed.Close()
	for deadline := time.Now().Add(time.Minute); !rawsocket.GetSendState(dialed.(*guardedConnection).socket).HasRepeatedHandshake; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no SYN-ACK was retransmitted within 1 minute")
		}
	}
	requireNoError(t, setPacketLoss(node, faults.DropNothing))
	pools.guarded.DialContext = func(context.Context, string, string) (net.Conn, error) { return dialed, nil }
	requireNoError(t, newTestForwarder(t, pools, node.URL).Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/bucket/key", nil)))
	if silence := <-silences; silence >= time.Minute {
		t.Errorf("expected a silence below 1 minute, actual %v", silence)
	}
}
