package forward

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/s3/s3api"
	"shardwalk/internal/testkit/faults"
)

// connectRemoteClient starts a proxy for node, and returns it with a connection from another IP address.
func connectRemoteClient(t *testing.T, node *httptest.Server) (*httptest.Server, net.Conn) {
	return connectTracedRemoteClient(t, node, new(httptrace.ClientTrace))
}

// connectTracedRemoteClient is connectRemoteClient with a trace of the proxy's requests.
func connectTracedRemoteClient(t *testing.T, node *httptest.Server, trace *httptrace.ClientTrace) (*httptest.Server, net.Conn) {
	forwarder := newTestForwarder(t, NewTransport(node.Client().Transport.(*http.Transport).TLSClientConfig), node.URL)
	proxy := httptest.NewUnstartedServer(nil)
	proxy.Listener = rawsocket.Listener{Listener: proxy.Listener}
	proxy.Config = s3api.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := forwarder.Forward(writer, request.WithContext(httptrace.WithClientTrace(request.Context(), trace))); err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
		}
	}))
	proxy.Start()
	t.Cleanup(proxy.Close)
	client, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.0.2")}}).Dial("tcp", proxy.Listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() }) // The test may have closed it.
	return proxy, client
}

func TestRelayedProbeLeavesBothConnectionsUsable(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		node := newObservingNode(t, func(writer http.ResponseWriter, request *http.Request) {
			size, err := io.Copy(io.Discard, request.Body)
			fmt.Fprint(writer, size, err, presence.ProbeClient(request.Context()), presence.ProbeClient(request.Context()))
		})
		start(node)
		_, client := connectRemoteClient(t, node)
		reader := bufio.NewReader(client)
		for _, bodySize := range []int{0, 1, maxBufferedBodyBytes + 1, 0} {
			_, err := io.WriteString(client, formatRequest(http.MethodPut, bodySize))
			requireNoError(t, err)
			response, err := http.ReadResponse(reader, nil)
			requireNoError(t, err)
			actual, err := io.ReadAll(response.Body)
			requireNoError(t, errors.Join(err, response.Body.Close()))
			if expected := fmt.Sprint(bodySize, nil, true, true); string(actual) != expected {
				t.Errorf("%s: expected %q, actual %q", name, expected, actual)
			}
		}
	}
}

// editRequests makes edit precede the handler of node, which has not started.
func editRequests(node *httptest.Server, edit func(*http.Request)) *httptest.Server {
	handler := node.Config.Handler
	node.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		edit(request)
		handler.ServeHTTP(writer, request)
	})
	return node
}

func translateAddress(request *http.Request) { request.RemoteAddr = "192.0.2.1:1" }

func startTLSBehindNAT(node *httptest.Server) { editRequests(node, translateAddress).StartTLS() }

// Such a load balancer keeps the proxy's address and port. The values are those of HAProxy, nginx and Apache.
func TestTransparentLoadBalancerIsNotTakenForTheProxy(t *testing.T) {
	for _, connectionHeader := range [][]string{{"shardwalk-hop"}, nil, {"Keep-Alive"}} {
		node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
			presence.ProbeClient(request.Context())
		})
		editRequests(node, func(request *http.Request) {
			request.Header["Connection"], request.Header["Keep-Alive"] = connectionHeader, []string{presence.HopKeepAlive}
		}).Start()
		client, err := net.Dial("tcp", node.Listener.Addr().String())
		requireNoError(t, err)
		_, err = fmt.Fprintf(client, "DELETE / HTTP/1.0\r\n%[2]s: %[1]s\r\n%[3]s: %[1]s 0\r\n%[4]s: %[1]s token\r\n\r\n",
			client.LocalAddr(), presence.HopHeader, presence.OffsetHeader, presence.ProbeRelayHeader)
		requireNoError(t, err)
		response, err := io.ReadAll(client)
		if requireNoError(t, errors.Join(err, client.Close())); !bytes.HasPrefix(response, []byte("HTTP/")) || bytes.Contains(response, []byte("applied")) {
			t.Errorf("connectionHeader=%q: expected no token and no applied offset, actual %q", connectionHeader, response)
		}
	}
}

// nginx removes Keep-Alive even if it is configured to pass on Connection.
func TestLoadBalancerThatPassesOnConnectionGetsNoToken(t *testing.T) {
	hasApplied := make(chan bool, 1)
	node := newObservingNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		hasApplied <- writer.Header()[presence.ProbeRelayHeader] != nil
	})
	editRequests(node, func(request *http.Request) {
		translateAddress(request)
		request.Header.Del("Keep-Alive")
	}).Start()
	_, client := connectRemoteClient(t, node)
	_, err := io.WriteString(client, formatRequest(http.MethodPut, 0))
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	requireNoError(t, err)
	if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusOK || <-hasApplied {
		t.Errorf("expected status 200 from a node that has declined the relay, actual status %d", response.StatusCode)
	}
}

// The client has answered the proxy's own probe. It closes once the node has the request, and that close is lost.
func TestProbeOfTheNodeReachesARemoteClient(t *testing.T) {
	for name, test := range map[string]struct {
		bodySize int
		start    func(*httptest.Server)
	}{
		"no body":          {0, (*httptest.Server).Start},
		"buffered body":    {1, (*httptest.Server).Start},
		"streamed body":    {maxBufferedBodyBytes + 1, (*httptest.Server).Start},
		"TLS across NAT":   {1, startTLSBehindNAT},
		"plain across NAT": {1, func(node *httptest.Server) { editRequests(node, translateAddress).Start() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			received, closed, results := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
			node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body) // The proxy has confirmed the client, so the body is complete.
				close(received)
				select {
				case <-closed:
					results <- presence.ProbeClient(request.Context())
				case <-t.Context().Done():
				}
			})
			test.start(node)
			skipWithoutPacketLoss(t, node)
			proxy, client := connectRemoteClient(t, node)
			_, err := io.WriteString(client, formatRequest(http.MethodPut, test.bodySize))
			requireNoError(t, err)
			select {
			case <-received:
			case <-time.After(time.Minute):
				t.Fatal("the node received no request within 1 minute")
			}
			requireNoError(t, errors.Join(setPacketLoss(proxy, faults.DropEverything), client.Close()))
			if close(closed); <-results {
				t.Error("the node's probe found a closed client open")
			}
		})
	}
}

// The answer stays unacknowledged for longer than the end of a write may, as on a long link.
func TestSlowAnswerToAProbeDoesNotResetTheWrite(t *testing.T) {
	var node *httptest.Server
	node = newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		time.Sleep(time.Second) // The acknowledgement of the last byte may be delayed.
		err = errors.Join(err, setPacketLoss(node, faults.DropEverything))
		presence.ProbeClient(request.Context())
		if err = errors.Join(err, setPacketLoss(node, faults.DropNothing)); err != nil {
			t.Error(err)
		}
	})
	node.Start()
	skipWithoutPacketLoss(t, node)
	_, client := connectRemoteClient(t, node)
	_, err := io.WriteString(client, formatRequest(http.MethodPut, maxBufferedBodyBytes+1))
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	requireNoError(t, err)
	if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
		t.Errorf("expected status 200, actual %d", response.StatusCode)
	}
}

func TestUploadIsRetransmittedOnlyIfItsNodeCanProbeTheClient(t *testing.T) {
	const streamedSize = maxBufferedBodyBytes + 1
	node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	editRequests(node, func(request *http.Request) {
		if translateAddress(request); request.Header["Is-Balanced"] != nil {
			request.Header.Del("Connection")
		}
	}).Start()
	var connection atomic.Pointer[guardedConnection]
	_, client := connectTracedRemoteClient(t, node, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection.Store(info.Conn.(*guardedConnection)) }})
	reader := bufio.NewReader(client)
	for index, step := range []struct {
		method, header string
		bodySize       int
		expectsLimit   bool
	}{
		{http.MethodPut, "Other", streamedSize, true}, // The node has not yet accepted a relay.
		{http.MethodPut, "Other", streamedSize, false},
		{http.MethodPut, "Other", 1, true},
		{http.MethodPost, "Other", streamedSize, true},
		{http.MethodPut, "X-Amz-Copy-Source", streamedSize, true},
		{http.MethodPut, "Is-Balanced", streamedSize, false},
		{http.MethodPut, "Other", streamedSize, true},
		{http.MethodPut, "X-Forwarded-For", streamedSize, true},
	} {
		_, err := io.WriteString(client, strings.Replace(formatRequest(step.method, step.bodySize), "Host:", step.header+": 1\r\nHost:", 1))
		requireNoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if actual := connection.Load().limitsRetransmission.Load(); actual != step.expectsLimit || response.Header[presence.ProbeRelayHeader] != nil {
			t.Errorf("step %d: expected limitsRetransmission=%t and no relay header, actual %t and %v", index, step.expectsLimit, actual, response.Header)
		}
	}
}
