package forward

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/s3client"
)

// newTicketHandlers returns two nodes that run serve for each write, and forward tickets to each other.
func newTicketHandlers(t *testing.T, serve http.HandlerFunc) []http.Handler {
	return newTicketHandlersOn(t, rpctest.NewNetwork(1), serve)
}

func newTicketHandlersOn(t *testing.T, network *rpctest.Network, serve http.HandlerFunc) (handlers []http.Handler) {
	for node := range layout.NodeIndex(2) {
		mux, transport := new(rpc.Mux), network.NewEndpoint(node)
		server := ticket.NewServer(t.Context(), ticket.Options{Node: node, Transport: transport, Mux: mux, Logger: slog.Default()})
		transport.Serve(mux)
		handlers = append(handlers, server.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != s3client.AvailablePath {
				serve(writer, request)
			}
		})))
	}
	return handlers
}

// newCommittingHandler returns a write that raises commitCount once a ticket shows its client waiting.
func newCommittingHandler(commitCount *atomic.Int32) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		size, _ := io.Copy(io.Discard, request.Body) // The response shows a failure.
		if status, err := liveness.QueryClient(request.Context(), ticket.NoProbe); err == nil && !status.IsClosed {
			commitCount.Add(1)
			fmt.Fprint(writer, size)
		}
	}
}

// startLoadBalancer returns an endpoint that passes each request but a health check to the next of handlers.
func startLoadBalancer(t *testing.T, handlers []http.Handler) string {
	var requestCount atomic.Int32
	var targets []*url.URL
	for _, handler := range handlers {
		target, err := url.Parse(startNode(t, handler.ServeHTTP))
		requireNoError(t, err)
		targets = append(targets, target)
	}
	return startNode(t, (&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(targets[int(requestCount.Add(1))%len(targets)])
		request.SetXForwarded()
	}}).ServeHTTP)
}

func TestTicketReturnsThroughAnotherNode(t *testing.T) {
	var commitCount atomic.Int32
	proxy := startProxy(t, startLoadBalancer(t, newTicketHandlers(t, newCommittingHandler(&commitCount))))
	secondProxy := startProxy(t, proxy.URL)
	for _, server := range []*httptest.Server{proxy, secondProxy} {
		for _, size := range []int{0, 1, ticket.MaxRepeatableBytes, 3 * largeBufferBytes} {
			status, body, err := exchangeText(t, server, formatRequest(http.MethodPut, size))
			if actualCount := commitCount.Swap(0); status != http.StatusOK || body != fmt.Sprint(size) || actualCount != 1 {
				t.Errorf("size=%d: status %d, body %q, %d commits, error %v", size, status, body, actualCount, err)
			}
		}
	}
}

func TestWriteIsRepeatedOnlyBeforeItsTicket(t *testing.T) {
	abort := func(http.Handler, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	loseResponse := func(node http.Handler, _ http.ResponseWriter, request *http.Request) {
		node.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}
	newFailure := func(step ...string) func(http.Handler, http.ResponseWriter, *http.Request) {
		return func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
			writer.Header()[ticket.StepHeader] = step
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	for name, test := range map[string]struct {
		failingIndex, bodySize              int
		fail                                func(http.Handler, http.ResponseWriter, *http.Request)
		expectedStatus, expectedCommitCount int
	}{
		"lost write":               {1, 1, abort, http.StatusOK, 1},
		"lost first step":          {1, ticket.MaxRepeatableBytes, loseResponse, http.StatusOK, 1},
		"lost step of a stream":    {1, ticket.MaxRepeatableBytes + 1, loseResponse, http.StatusBadGateway, 0},
		"503 of a load balancer":   {1, 1, newFailure(), http.StatusOK, 1},
		"503 of a node":            {1, 1, newFailure(ticket.FinalStep), http.StatusServiceUnavailable, 0},
		"lost ticket":              {2, 1, abort, http.StatusOK, 1},
		"lost ticket of a stream":  {2, ticket.MaxRepeatableBytes + 1, abort, http.StatusOK, 1},
		"503 instead of a ticket":  {2, 1, newFailure(), http.StatusOK, 1},
		"lost response of a write": {2, 1, loseResponse, http.StatusBadGateway, 1},
	} {
		var commitCount, requestCount atomic.Int32
		var endpoints []string
		for _, node := range newTicketHandlers(t, newCommittingHandler(&commitCount)) {
			endpoints = append(endpoints, startNode(t, func(writer http.ResponseWriter, request *http.Request) {
				if int(requestCount.Add(1)) == test.failingIndex {
					test.fail(node, writer, request)
				} else {
					node.ServeHTTP(writer, request)
				}
			}))
		}
		status, body, err := exchangeText(t, startProxy(t, endpoints...), formatRequest(http.MethodPut, test.bodySize))
		if status != test.expectedStatus || int(commitCount.Load()) != test.expectedCommitCount {
			t.Errorf("%s: status %d, %d commits, body %q, error %v", name, status, commitCount.Load(), body, err)
		}
	}
}

func TestWriteReachesAtMostThreeNodes(t *testing.T) {
	var requestCount atomic.Int32
	endpoint := startNode(t, func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	status, _, _ := exchangeText(t, startProxy(t, endpoint, endpoint, endpoint, endpoint, endpoint), formatRequest(http.MethodDelete, 0))
	if status != http.StatusBadGateway || requestCount.Load() != maxDeliveries {
		t.Errorf("status %d after %d requests", status, requestCount.Load())
	}
}

func TestResponseArrivesWholeInSeveralSteps(t *testing.T) {
	document := strings.Repeat("0123456789", 100_000)
	for name, test := range map[string]struct{ keepAlive, rest string }{"keep-alive": {" ", "end"}, "large": {"", document}} {
		proxy := startProxy(t, startLoadBalancer(t, newTicketHandlers(t, func(writer http.ResponseWriter, request *http.Request) {
			if test.keepAlive == "" {
				writer.Header().Set("Content-Length", fmt.Sprint(len(test.rest)))
			} else {
				fmt.Fprint(writer, test.keepAlive)
				_ = http.NewResponseController(writer).Flush() // The response shows a failure.
			}
			if _, err := liveness.QueryClient(request.Context(), ticket.NoProbe); err == nil {
				fmt.Fprint(writer, test.rest)
			}
		})))
		if status, body, err := exchangeText(t, proxy, formatRequest(http.MethodPost, 0)); status != http.StatusOK || body != test.keepAlive+test.rest || err != nil {
			t.Errorf("%s: status %d, %d bytes, error %v", name, status, len(body), err)
		}
	}
}

// Most operator requests take effect without a ticket.
func TestOperatorRequestIsNeverSentTwice(t *testing.T) {
	var requestCount atomic.Int32
	endpoint := startNode(t, func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	status, _, _ := exchangeText(t, startProxy(t, endpoint, endpoint), "POST /-/admin/keys HTTP/1.1\r\nHost: proxy\r\n\r\n")
	if status != http.StatusBadGateway || requestCount.Load() != 1 {
		t.Errorf("status %d after %d requests", status, requestCount.Load())
	}
}

func TestRefusalOfAnEarlierReleaseNamesTheUpgrade(t *testing.T) {
	proxy := startProxy(t, startNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Amz-Request-Id", "1")
		writer.WriteHeader(http.StatusForbidden)
	}))
	if _, body, err := exchangeText(t, proxy, formatRequest(http.MethodDelete, 0)); !strings.Contains(body, "upgrade the nodes") {
		t.Errorf("body %q, error %v", body, err)
	}
}

// handlerTransport calls its handler without a socket.
type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h(recorder, request)
	return recorder.Result(), request.Context().Err()
}

// A write of a minute on a responsive node is not taken for a silent one.
func TestSmallWriteOutlastsASilentNodeBehindALoadBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeDuration = time.Minute
		var commitCount, writeCount atomic.Int32
		node := newTicketHandlers(t, func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(writeDuration)
			newCommittingHandler(&commitCount)(writer, request)
		})[0]
		forwarder := newTestForwarder(t, handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodDelete && writeCount.Add(1) == 1 {
				<-request.Context().Done()
			} else {
				node.ServeHTTP(writer, request)
			}
		}), "http://balancer")
		start := time.Now()
		requireNoError(t, forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/bucket/key", nil)))
		if delay := time.Since(start) - writeDuration; commitCount.Load() != 1 || writeCount.Load() != 2 || delay > stepTimeout+time.Second {
			t.Errorf("%d commits of %d writes, after a delay of %v of simulated time", commitCount.Load(), writeCount.Load(), delay)
		}
	})
}

func TestTicketIsRepeatedIfANodeCannotReachItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var commitCount, requestCount atomic.Int32
		network := rpctest.NewNetwork(1)
		nodes := newTicketHandlersOn(t, network, newCommittingHandler(&commitCount))
		network.Block(1, 0)
		forwarder := newTestForwarder(t, handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != s3client.AvailablePath {
				nodes[(requestCount.Add(1)-1)%2].ServeHTTP(writer, request)
			}
		}), "http://balancer")
		response := httptest.NewRecorder()
		err := forwarder.Forward(response, httptest.NewRequest(http.MethodDelete, "/bucket/key", nil))
		if err != nil || response.Code != http.StatusOK || commitCount.Load() != 1 || requestCount.Load() != 3 {
			t.Errorf("status %d and %d commits after %d requests, error %v", response.Code, commitCount.Load(), requestCount.Load(), err)
		}
	})
}

// changingClient is a liveness.Observer whose status a test replaces.
type changingClient struct {
	atomic.Pointer[liveness.Status]
}

func (c *changingClient) Observe() liveness.Status { return *c.Load() }

// The client changes after the gateway has received the whole write, as if the proxy had been paused.
func TestGatewayLearnsTheStatusOfTheClientAtTheTimeOfItsTicket(t *testing.T) {
	for _, expected := range []liveness.Status{{IsClosed: true}, {ClientWaitTime: 3 * time.Second, UnconfirmedTime: 4 * time.Second}} {
		for _, size := range []int{0, 1, ticket.MaxRepeatableBytes + 1} {
			client, statuses := new(changingClient), make(chan liveness.Status, 1)
			client.Store(new(liveness.Status))
			node := newTicketHandlers(t, func(_ http.ResponseWriter, request *http.Request) {
				_, readErr := io.Copy(io.Discard, request.Body)
				client.Store(&expected)
				status, err := liveness.QueryClient(request.Context(), ticket.NoProbe)
				if readErr != nil || err != nil {
					t.Errorf("size=%d: errors %v and %v", size, readErr, err)
				}
				statuses <- status
			})[0]
			request := httptest.NewRequestWithContext(liveness.NewContext(t.Context(), client), http.MethodPut, "/bucket/key", strings.NewReader(strings.Repeat("x", size)))
			err := newTestForwarder(t, NewTransport(nil), startNode(t, node.ServeHTTP)).Forward(httptest.NewRecorder(), request)
			if actual := <-statuses; actual != expected || (err != nil) != expected.IsClosed {
				t.Errorf("size=%d: expected %+v, actual %+v, error %v", size, expected, actual, err)
			}
		}
	}
}
