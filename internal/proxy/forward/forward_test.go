package forward

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/ports"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestForwarder(t *testing.T, transport http.RoundTripper, endpoints ...string) *Forwarder {
	clients, err := s3client.NewClients(s3client.Config{Transport: transport}, endpoints)
	requireNoError(t, err)
	group := s3client.NewEndpointGroup(clients)
	t.Cleanup(group.Close)
	return New(t.Context(), group, transport, func(string, error) {})
}

// newNode answers health checks itself.
func newNode(t *testing.T, serve http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != s3client.AvailablePath {
			serve(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server
}

func startNode(t *testing.T, serve http.HandlerFunc) string {
	server := newNode(t, serve)
	server.Start()
	return server.URL
}

// startProxy answers 502 if Forward fails.
func startProxy(t *testing.T, endpoints ...string) *httptest.Server {
	return startForwardingServer(t, newTestForwarder(t, NewTransport(nil), endpoints...))
}

func startForwardingServer(t *testing.T, forwarder *Forwarder) *httptest.Server {
	server := httptest.NewServer(newForwardingHandler(forwarder))
	t.Cleanup(server.Close)
	return server
}

func newForwardingHandler(forwarder *Forwarder) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := forwarder.Forward(writer, request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
		}
	}
}

// exchangeText sends the text of a request, and returns the status and the body of its first response.
func exchangeText(t *testing.T, server *httptest.Server, text string) (status int, body string, err error) {
	t.Helper()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	requireNoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, text)
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func formatRequest(method string, bodySize int) string {
	return fmt.Sprintf("%s /bucket/key HTTP/1.1\r\nHost: proxy\r\nContent-Length: %d\r\n\r\n%s", method, bodySize, strings.Repeat("x", bodySize))
}

func TestRequestArrivesAsItWasSigned(t *testing.T) {
	proxy := startProxy(t, startNode(t, func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del(ticket.WriteHeader)
		body, _ := io.ReadAll(request.Body)
		fmt.Fprintln(writer, request.Host, request.RequestURI, request.Header, request.TransferEncoding, string(body))
	}))
	for _, target := range []string{"/bucket/a//b/../c%2Fd%20e+f?b=1;2&a", "/bucket/é|", "//key"} {
		_, actual, err := exchangeText(t, proxy, "PUT "+target+" HTTP/1.1\r\nHost: bucket.localhost:1\r\nX-Amz-Meta-A: 1\r\nX-Amz-Meta-A: 2\r\n"+
			"Connection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n")
		if expected := "bucket.localhost:1 " + target + " map[X-Amz-Meta-A:[1 2]] [chunked] body\n"; err != nil || actual != expected {
			t.Errorf("expected %q, actual %q, error %v", expected, actual, err)
		}
	}
}

func TestRequestsPassOverANodeThatRefusesConnections(t *testing.T) {
	reservation, err := ports.Reserve(1)
	requireNoError(t, err)
	defer reservation.Close()
	stopped := fmt.Sprint("http://127.0.0.1:", reservation.FirstPort)
	running := startNode(t, func(writer http.ResponseWriter, request *http.Request) {
		size, _ := io.Copy(io.Discard, request.Body)
		fmt.Fprint(writer, size)
	})
	for range 4 {
		for method, size := range map[string]int{http.MethodGet: 0, http.MethodDelete: 0, http.MethodPost: 100, http.MethodPut: 3 * largeBufferBytes} {
			status, body, err := exchangeText(t, startProxy(t, stopped, stopped, stopped, running), formatRequest(method, size))
			if status != http.StatusOK || body != fmt.Sprint(size) {
				t.Fatalf("%s of %d bytes: status %d, body %q, error %v", method, size, status, body, err)
			}
		}
	}
}

func TestReadsAreRepeatedAfterANodeReceivedThem(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter){
		"closed connection": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"503":               func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusServiceUnavailable) },
	} {
		var requestCount atomic.Int32
		serve := func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == 1 {
				fail(writer)
			}
		}
		if status, _, _ := exchangeText(t, startProxy(t, startNode(t, serve), startNode(t, serve)), formatRequest(http.MethodGet, 0)); status != http.StatusOK {
			t.Errorf("after a %s: status %d after %d requests", name, status, requestCount.Load())
		}
	}
}

func TestClientReceivesTheRejectionOfALargeBody(t *testing.T) {
	proxy := startProxy(t, startNode(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header["Expect"] == nil {
			_, _ = io.Copy(io.Discard, request.Body)
		}
		writer.WriteHeader(http.StatusForbidden)
	}))
	for _, text := range []string{formatRequest(http.MethodPut, 8<<20), "PUT /bucket/key HTTP/1.1\r\nHost: proxy\r\nContent-Length: 8000000\r\nExpect: 100-continue\r\n\r\n"} {
		if status, _, err := exchangeText(t, proxy, text); status != http.StatusForbidden {
			t.Errorf("request %.90q: status %d, error %v", text, status, err)
		}
	}
}

func TestResponseThatBreaksOffIsNotCompleted(t *testing.T) {
	proxy := startProxy(t, startNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "start")
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	}))
	if status, body, err := exchangeText(t, proxy, formatRequest(http.MethodGet, 0)); err == nil {
		t.Fatalf("the response is complete: status %d, body %q", status, body)
	}
}

// silentTransport never answers for the host "silent" while isSilent is set.
type silentTransport struct {
	isSilent     atomic.Bool
	requestCount atomic.Int32
}

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "silent" {
		if request.URL.Path != s3client.AvailablePath {
			s.requestCount.Add(1)
		}
		if s.isSilent.Load() {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}, nil
}

func TestSilentNodeCostsOneRequestAndIsUsedAgainWhenItReturns(t *testing.T) {
	for method, maxDuration := range map[string]time.Duration{http.MethodGet: minReadHedgeDelay, http.MethodDelete: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			transport := new(silentTransport)
			transport.isSilent.Store(true)
			forwarder := newTestForwarder(t, transport, "http://silent", "http://healthy")
			sendRequests := func() (failureCount int) {
				for range 100 {
					startTime := time.Now()
					if forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(method, "/bucket/key", nil)) != nil {
						failureCount++
					}
					if duration := time.Since(startTime); duration > maxDuration {
						t.Fatalf("%s took %v of simulated time", method, duration)
					}
					time.Sleep(300 * time.Millisecond)
				}
				return failureCount
			}
			if failureCount := sendRequests(); transport.requestCount.Load() != 1 || failureCount > 0 {
				t.Errorf("%s: %d failures, and %d requests to the silent node", method, failureCount, transport.requestCount.Load())
			}
			transport.isSilent.Store(false)
			if failureCount := sendRequests(); failureCount > 0 || transport.requestCount.Load() == 1 {
				t.Errorf("%s: %d failures, and %d requests to the node after it returned", method, failureCount, transport.requestCount.Load()-1)
			}
		})
	}
}

// queueTransport has nodes that serve one request at a time. The node "slow" takes three times as long.
type queueTransport struct {
	cores       map[string]chan struct{}
	servedCount atomic.Int32
}

func (q *queueTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != s3client.AvailablePath {
		q.cores[request.URL.Host] <- struct{}{}
		if time.Sleep(time.Millisecond); request.URL.Host == "slow" {
			time.Sleep(2 * time.Millisecond)
		}
		<-q.cores[request.URL.Host]
		q.servedCount.Add(1)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}, nil
}

func TestSlowNodeGetsFewerRequests(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		synctest.Test(t, func(t *testing.T) {
			transport := &queueTransport{cores: map[string]chan struct{}{}}
			var endpoints []string
			for _, host := range []string{"slow", "b", "c", "d", "e", "f", "g", "h"} {
				transport.cores[host], endpoints = make(chan struct{}, 1), append(endpoints, "http://"+host)
			}
			forwarder, start := newTestForwarder(t, transport, endpoints...), time.Now()
			var clients sync.WaitGroup
			for range 64 {
				clients.Go(func() {
					for time.Since(start) < time.Second {
						if err := forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(method, "/bucket/key", nil)); err != nil {
							t.Error(err)
						}
					}
				})
			}
			clients.Wait()
			// The nodes can serve 7,333 requests a second, and with equal shares 2,667.
			if count := transport.servedCount.Load(); count < 6500 {
				t.Errorf("%s: the nodes served %d requests in a second of simulated time", method, count)
			}
			for index := range endpoints {
				if count := forwarder.monitor.states[index].requestCount.Load(); count != 0 {
					t.Errorf("%s: endpoint %d has %d requests after all have ended", method, index, count)
				}
			}
		})
	}
}
