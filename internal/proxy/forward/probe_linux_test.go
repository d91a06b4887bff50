package forward

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3api"
	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/tools/faults"
)

// newObservingNode returns a node with tickets, whose handler can probe its client.
func newObservingNode(t *testing.T, serve http.HandlerFunc) *httptest.Server {
	node := newNode(t, nil)
	node.Listener = rawsocket.Listener{Listener: node.Listener}
	node.Config = s3api.NewServer(newTicketHandlers(t, serve)[0])
	return node
}

// connectRemoteClient starts a proxy for node, and returns it with a connection from another IP address.
func connectRemoteClient(t *testing.T, node *httptest.Server) (*httptest.Server, net.Conn) {
	forwarder := newTestForwarder(t, NewTransport(node.Client().Transport.(*http.Transport).TLSClientConfig), node.URL)
	proxy := httptest.NewUnstartedServer(nil)
	proxy.Listener = rawsocket.Listener{Listener: proxy.Listener}
	proxy.Config = s3api.NewServer(newForwardingHandler(forwarder))
	proxy.Start()
	t.Cleanup(proxy.Close)
	client, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.0.2")}}).Dial("tcp", proxy.Listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() }) // The test may have closed it.
	return proxy, client
}

// setPacketLoss applies loss to the packets that server receives.
func setPacketLoss(server *httptest.Server, loss faults.PacketLoss) error {
	return faults.SetPacketLoss(os.Getpid(), int(netip.MustParseAddrPort(server.Listener.Addr().String()).Port()), loss)
}

// probeNow reports whether the client's socket was open after the call began.
func probeNow(ctx context.Context) bool {
	isOpen, err := liveness.ProbeClientAfter(ctx, time.Now())
	return isOpen && err == nil
}

// formatRequestWithExpect returns a request whose body does not wait for 100 Continue.
func formatRequestWithExpect(bodySize int) string {
	return strings.Replace(formatRequest(http.MethodPut, bodySize), "Host:", "Expect: 100-continue\r\nHost:", 1)
}

func TestRepeatedProbeLeavesBothConnectionsUsable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		node := newObservingNode(t, func(writer http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, err, probeNow(request.Context()), probeNow(request.Context()))
		})
		start(node)
		_, client := connectRemoteClient(t, node)
		reader := bufio.NewReader(client)
		for index, request := range []string{formatRequest(http.MethodPut, 0), formatRequestWithExpect(1), formatRequestWithExpect(ticket.MaxRepeatableBytes + 1), formatRequest(http.MethodPut, 1)} {
			_, err := io.WriteString(client, request)
			requireNoError(t, err)
			var actual []byte
			for statusCode := http.StatusContinue; statusCode == http.StatusContinue; {
				response, err := http.ReadResponse(reader, nil)
				requireNoError(t, err)
				actual, err = io.ReadAll(response.Body)
				requireNoError(t, errors.Join(err, response.Body.Close()))
				statusCode = response.StatusCode
			}
			if expected := fmt.Sprint(nil, true, true); string(actual) != expected {
				t.Errorf("%s, request %d: expected %q, actual %q", name, index, expected, actual)
			}
		}
	}
}

// The client has acknowledged 100 Continue, or a first probe. It then closes, and that close is lost.
func TestProbeDoesNotCountAnEarlierAcknowledgement(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct{ isProxied, isRepeated bool }{
		"100 Continue of the node": {false, false}, "100 Continue of the proxy": {true, false},
		"direct probe": {false, true}, "relayed probe": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			received, closed, results := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
			node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
				ctx := request.Context()
				if _, err := io.Copy(io.Discard, request.Body); err != nil || test.isRepeated && !probeNow(ctx) {
					t.Errorf("the read or the first probe failed: error=%v", err)
				}
				time.Sleep(500 * time.Millisecond) // The acknowledgement of 100 Continue may be delayed.
				close(received)
				select {
				case <-closed:
					results <- probeNow(ctx)
				case <-t.Context().Done():
				}
			})
			node.Start()
			if err := setPacketLoss(node, faults.DropNothing); errors.Is(err, faults.ErrUnsupported) {
				t.Skip(err)
			}
			server, request := node, formatRequestWithExpect(1)
			var client net.Conn
			var err error
			if test.isProxied {
				server, client = connectRemoteClient(t, node)
			} else {
				client, err = net.Dial("tcp", node.Listener.Addr().String())
				requireNoError(t, err)
			}
			if test.isRepeated {
				request = formatRequest(http.MethodPut, 1)
			}
			_, err = io.WriteString(client, request)
			requireNoError(t, err)
			select {
			case <-received:
			case <-time.After(time.Minute):
				t.Fatal("the node received no request within 1 minute")
			}
			requireNoError(t, errors.Join(setPacketLoss(server, faults.DropEverything), client.Close()))
			if close(closed); <-results {
				t.Error("the probe found a closed client open")
			}
		})
	}
}
