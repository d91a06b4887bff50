package httpserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/proxy/forward"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api"
)

// pipeListener has in-memory connections, whose deadlines follow synctest's clock.
type pipeListener struct {
	net.Listener
	t         *testing.T
	backlog   chan net.Conn
	openCount atomic.Int64
}

type countedConnection struct {
	net.Conn
	isClosed  atomic.Bool
	openCount *atomic.Int64
}

func (c *countedConnection) Close() error {
	if !c.isClosed.Swap(true) {
		c.openCount.Add(-1)
	}
	return c.Conn.Close()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.backlog:
		return connection, nil
	case <-l.t.Context().Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error { return nil }

func startPipeServer(t *testing.T, connectionLimit int, handler http.HandlerFunc) *pipeListener {
	listener := &pipeListener{t: t, backlog: make(chan net.Conn, 100)}
	go func() {
		_ = Serve(context.WithoutCancel(t.Context()), s3api.NewServer(handler), listener, connectionLimit, slog.New(slog.DiscardHandler))
	}()
	t.Cleanup(func() { time.Sleep(time.Hour) })
	return listener
}

// sendText opens a connection, and sends text on it in the background.
func (l *pipeListener) sendText(text string) net.Conn {
	client, server := net.Pipe()
	l.t.Cleanup(func() { _ = client.Close() })
	l.openCount.Add(1)
	l.backlog <- &countedConnection{Conn: server, openCount: &l.openCount}
	go func() { _, _ = io.WriteString(client, text) }()
	synctest.Wait()
	return client
}

func formatHeader(requestLine string, bodySize int, headerLines string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n", requestLine, bodySize, headerLines)
}

// readStatus returns zero if the connection ends, or has no response within timeout.
func readStatus(connection net.Conn, timeout time.Duration) int {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil || response.Body.Close() != nil {
		return 0
	}
	return response.StatusCode
}

func sendSlowly(connection net.Conn, chunk string, chunkCount int, interval time.Duration) {
	for range chunkCount {
		time.Sleep(interval)
		if _, err := io.WriteString(connection, chunk); err != nil {
			return
		}
	}
}

// serveByPath sets no deadline, and ignores the body unless the path is /signed.
func serveByPath(_ http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/signed":
		getOwnership(request.Context().Value(connectionKey{}).(net.Conn)).SetOwner("key")
		_, _ = io.Copy(io.Discard, request.Body)
	case "/slow":
		time.Sleep(10 * minEvictionAge)
	}
}

// The client of each of these requests then neither sends nor reads.
func listStalledRequests() map[string]string {
	return map[string]string{
		"ignored body":        formatHeader("PUT /", 100, ""),
		"ignored chunks":      "PUT / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n",
		"general options":     formatHeader("OPTIONS *", 100, ""),
		"unknown expectation": formatHeader("PUT /", 100, "Expect: x\r\n"),
		"no continue":         formatHeader("PUT /", 100, "Expect: 100-continue\r\n"),
		"unread response":     formatHeader("GET /", 0, ""),
		"unread parse error":  "malformed\r\n\r\n",
	}
}

func TestEveryConnectionStateHasADeadline(t *testing.T) {
	for name, text := range listStalledRequests() {
		for _, readsResponse := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				server := startPipeServer(t, 4, serveByPath)
				if connection := server.sendText(text); readsResponse {
					go func() { _, _ = io.Copy(io.Discard, connection) }()
				}
				if time.Sleep(3 * time.Minute); server.openCount.Load() != 0 {
					t.Errorf("%s, readsResponse=%t: the connection is still open", name, readsResponse)
				}
			})
		}
	}
}

func TestUnauthenticatedRequestsDoNotExcludeOthers(t *testing.T) {
	const connectionLimit = 8
	for name, text := range listStalledRequests() {
		synctest.Test(t, func(t *testing.T) {
			server := startPipeServer(t, connectionLimit, serveByPath)
			upload, slow := server.sendText(formatHeader("PUT /signed", 1, "")), server.sendText(formatHeader("GET /slow", 0, ""))
			for range 2 * connectionLimit {
				server.sendText(text)
			}
			if status := readStatus(server.sendText(formatHeader("GET /signed", 0, "")), 4*minEvictionAge); status != http.StatusOK {
				t.Errorf("%s: a new client got status %d", name, status)
			}
			sendSlowly(upload, "x", 1, 0)
			if uploadStatus, slowStatus := readStatus(upload, time.Minute), readStatus(slow, time.Minute); uploadStatus != http.StatusOK || slowStatus != http.StatusOK {
				t.Errorf("%s: an authenticated upload got status %d, and a request that waited for the server %d", name, uploadStatus, slowStatus)
			}
		})
	}
}

func TestSignatureProtectsOnlyItsOwnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPipeServer(t, 1, serveByPath)
		connection := server.sendText(formatHeader("GET /signed", 0, "") + formatHeader("PUT /", 1000, ""))
		readStatus(connection, time.Second)
		go sendSlowly(connection, "x", 1000, minEvictionAge/10)
		if status := readStatus(server.sendText(formatHeader("GET /signed", 0, "")), 2*minEvictionAge); status != http.StatusOK {
			t.Errorf("a new client got status %d", status)
		}
	})
}

// The key has the most connections, so the rule for the largest owner does not reach the anonymous one.
func TestSeriesOfUnauthenticatedRequestsLosesItsKeepAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, text := startPipeServer(t, 3, serveByPath), formatHeader("GET /", 0, "")
		server.sendText(formatHeader("PUT /signed", 1, ""))
		server.sendText(formatHeader("PUT /signed", 1, ""))
		anonymous := server.sendText(text)
		go func() {
			for readStatus(anonymous, time.Second) != 0 {
				sendSlowly(anonymous, text, 1, minEvictionAge/2)
			}
		}()
		if status := readStatus(server.sendText(formatHeader("GET /signed", 0, "")), 3*minEvictionAge); status != http.StatusOK {
			t.Errorf("a new client got status %d", status)
		}
	})
}

// acceptingNode reads each body, and answers a GET with 1 MiB. It refuses the key "refused", at once only if the request awaits that.
type acceptingNode struct{}

func (acceptingNode) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"X-Amz-Request-Id": {"1"}}, Body: http.NoBody}
	if request.URL.Path == "/bucket/refused" {
		if response.StatusCode, response.Header = http.StatusForbidden, (http.Header{}); request.Header["Expect"] != nil {
			return response, nil
		}
	}
	if request.URL.Path == "/bucket/absent" {
		response.StatusCode = http.StatusNotFound
	}
	if request.URL.Path == "/bucket/signed-expect" && request.Header.Get("Expect") != "100-Continue" {
		response.StatusCode, response.Header = http.StatusForbidden, http.Header{}
	}
	if request.Method == http.MethodGet {
		response.ContentLength, response.Body = 1<<20, io.NopCloser(strings.NewReader(strings.Repeat("x", 1<<20)))
	}
	if request.Body == nil {
		return response, nil
	}
	_, err := io.Copy(io.Discard, request.Body)
	return response, err
}

// startForwarder serves like a proxy that has no client's secret.
func startForwarder(t *testing.T, connectionLimit int) *pipeListener {
	clients, err := s3client.NewClients(s3client.Config{Transport: acceptingNode{}}, []string{"http://node.invalid"})
	if err != nil {
		t.Fatal(err)
	}
	group := s3client.NewEndpointGroup(clients)
	t.Cleanup(group.Close)
	forwarder := forward.New(t.Context(), group, acceptingNode{}, func(string, error) {})
	return startPipeServer(t, connectionLimit, func(writer http.ResponseWriter, request *http.Request) {
		if failure, isClientFault := errors.AsType[*sigv4.Error](forwarder.Forward(writer, request)); isClientFault {
			s3api.WriteError(writer, request, failure)
		}
	})
}

func TestForwardedBodyMustMakeProgress(t *testing.T) {
	for chunkSize, expectedStatus := range map[int]int{1: http.StatusBadRequest, 16 << 10: http.StatusOK} {
		synctest.Test(t, func(t *testing.T) {
			connection := startForwarder(t, 1).sendText(formatHeader("PUT /bucket/key", 4*chunkSize, ""))
			go sendSlowly(connection, strings.Repeat("x", chunkSize), 4, 25*time.Second)
			if status := readStatus(connection, time.Hour); status != expectedStatus {
				t.Errorf("chunkSize=%d: expected status %d, actual %d", chunkSize, expectedStatus, status)
			}
		})
	}
}

func TestForwardedTransfersOfUnknownKeysSurviveAtTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkSize, chunkCount = 32 << 10, 8
		server := startForwarder(t, 3)
		download := server.sendText(formatHeader("GET /bucket/key", 0, ""))
		upload := server.sendText(formatHeader("PUT /bucket/key", chunkSize*(chunkCount+1), "") + strings.Repeat("x", chunkSize))
		go sendSlowly(upload, strings.Repeat("x", chunkSize), chunkCount, 3*minEvictionAge)
		for range 10 {
			server.sendText(formatHeader("PUT /bucket/key", 100, ""))
		}
		if uploadStatus, downloadStatus := readStatus(upload, time.Minute), readStatus(download, time.Minute); uploadStatus != http.StatusOK || downloadStatus != http.StatusOK {
			t.Errorf("the upload got status %d, and the download %d", uploadStatus, downloadStatus)
		}
		if waitingCount := len(server.backlog); waitingCount != 0 {
			t.Errorf("%d connections have not been accepted", waitingCount)
		}
	})
}

func TestForwarderKeepsTheSpellingOfExpect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodySize = 100 << 10
		connection := startForwarder(t, 1).sendText(formatHeader("PUT /bucket/signed-expect", bodySize, "Expect: 100-Continue\r\n") + strings.Repeat("x", bodySize))
		if interim, final := readStatus(connection, time.Second), readStatus(connection, time.Second); interim != http.StatusContinue || final != http.StatusOK {
			t.Errorf("expected the statuses 100 and 200, actual %d and %d", interim, final)
		}
	})
}

func TestRefusedUploadGainsNothingFromItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startForwarder(t, 1)
		server.sendText(formatHeader("PUT /bucket/refused", 1<<20, "") + strings.Repeat("x", 40<<10))
		if status := readStatus(server.sendText(formatHeader("PUT /bucket/key", 0, "")), 2*minEvictionAge); status != http.StatusOK {
			t.Errorf("a new client got status %d", status)
		}
	})
}

func TestIdleConnectionIsEvictedBeforeASlowUploadOfAnUnknownKey(t *testing.T) {
	for _, idleRequestLine := range []string{"PUT /bucket/key", "HEAD /bucket/absent"} {
		synctest.Test(t, func(t *testing.T) {
			server, text := startForwarder(t, 3), formatHeader("PUT /bucket/key", 0, "")
			readStatus(server.sendText(formatHeader(idleRequestLine, 0, "")), time.Second)
			readStatus(server.sendText(formatHeader(idleRequestLine, 0, "")), time.Second)
			upload := server.sendText(formatHeader("PUT /bucket/key", 10, ""))
			go sendSlowly(upload, "x", 10, minEvictionAge)
			time.Sleep(5 * minEvictionAge / 2)
			if newStatus, uploadStatus := readStatus(server.sendText(text), time.Second), readStatus(upload, time.Minute); newStatus != http.StatusOK || uploadStatus != http.StatusOK {
				t.Errorf("a new client got status %d, and the upload %d", newStatus, uploadStatus)
			}
		})
	}
}
