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
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/s3api"
)

const (
	testTimeout = time.Minute
	pageRequest = "GET /bucket?marker=a HTTP/1.1\r\nHost: localhost\r\n\r\n"
	lastRequest = "GET /last HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
)

// startPageServer is startHTTP for ServeWithPageLoops. Each request counts as authenticated unless its path is /anonymous.
func startPageServer(t *testing.T, connectionLimit int, handler http.HandlerFunc, configure ...func(*http.Server)) (address string, stop func() error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := s3api.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/anonymous" {
			getOwnership(request.Context().Value(connectionKey{}).(net.Conn)).SetOwner("key")
		}
		handler(writer, request)
	}))
	for _, apply := range configure {
		apply(server)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- ServeWithPageLoops(ctx, server, listener, connectionLimit, slog.New(slog.DiscardHandler))
	}()
	return listener.Addr().String(), func() error {
		cancel()
		return <-result
	}
}

type testConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

// dialWithPages returns a connection on which pageCount page requests have been answered.
func dialWithPages(t *testing.T, address string, pageCount int) testConnection {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testTimeout))
	dialed := testConnection{connection, t, bufio.NewReader(connection)}
	for range pageCount {
		dialed.sendText(pageRequest)
		dialed.readBody()
	}
	return dialed
}

func (c testConnection) sendText(text string) {
	c.t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Fatal(err)
	}
}

func (c testConnection) readBody() string {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	return string(body)
}

var datePattern = regexp.MustCompile(`Date: .{25} GMT`)

// readUntilClosed returns the remaining bytes, with all dates alike.
func (c testConnection) readUntilClosed() string {
	c.t.Helper()
	received, err := io.ReadAll(c.reader)
	if os.IsTimeout(err) {
		c.t.Fatalf("the connection is still open after %q", received)
	}
	return datePattern.ReplaceAllString(string(received), "Date")
}

func waitForSignal(t *testing.T, signal <-chan struct{}, description string) {
	t.Helper()
	select {
	case <-signal:
	case <-time.After(testTimeout):
		t.Errorf("timeout while waiting for %s", description)
	}
}

// reportLoop answers with the name of the loop that serves the request.
func reportLoop(writer http.ResponseWriter, _ *http.Request) {
	name := "server"
	if _, isPageLoop := writer.(*pageResponse); isPageLoop {
		name = "pages"
	}
	_, _ = io.WriteString(writer, name)
}

// echoRequest responds in the way that the path selects.
func echoRequest(writer http.ResponseWriter, request *http.Request) {
	requestBody, err := io.ReadAll(request.Body)
	body := fmt.Sprintln(request.Method, request.RequestURI, request.Host, request.Header, string(requestBody), err, request.RemoteAddr != "", request.Context().Err())
	header := writer.Header()
	header.Set("Content-Type", "text/plain")
	header.Set("Content-Length", fmt.Sprint(len(body)))
	switch request.URL.Path {
	case "/large":
		body = strings.Repeat(body, 2000)
		header.Set("Content-Length", fmt.Sprint(len(body)))
	case "/chunked", "/aborted":
		header.Del("Content-Length")
		_, _ = io.WriteString(writer, "start")
		if _ = http.NewResponseController(writer).Flush(); request.URL.Path == "/aborted" {
			panic(http.ErrAbortHandler)
		}
	case "/panic":
		panic("test")
	case "/short":
		body = body[1:]
	case "/long":
		body += "x"
	case "/empty":
		writer.WriteHeader(http.StatusNoContent)
	case "/refused":
		header.Set("Connection", "close")
		header.Set("Date", "forwarded")
		header.Set("X-Text", "a\r\nInjected: b")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = io.WriteString(writer, body)
}

func TestPageLoopAnswersAsNetHTTP(t *testing.T) {
	address, stop := startPageServer(t, 1000, echoRequest)
	withLine := func(line string) string { return strings.TrimSuffix(pageRequest, "\r\n") + line + "\r\n\r\n" }
	requests := []string{
		withLine("X-Folded: a\r\n b"), withLine("Pragma: no-cache"), withLine("Host: second"), withLine("Bad Name: a"), withLine("X-Control: \x01"),
		withLine("No colon"), withLine("Connection: close"), withLine("Expect: other"), withLine("connection: Keep-Alive"),
		withLine("X-Twice: a\r\nX-Twice: b"), withLine("Expect: 100-continue"), withLine("Content-Length: 0"),
		withLine("Content-Length: x"), withLine("Transfer-Encoding: gzip"), withLine("X-Long: " + strings.Repeat("x", 9000)),
		withLine(fmt.Sprint("Content-Length: ", len(pageRequest))) + pageRequest, withLine("Transfer-Encoding: chunked") + "1\r\nx\r\n0\r\n\r\n",
		strings.ReplaceAll(pageRequest, "\r", ""), "\r\n" + pageRequest, strings.Repeat(pageRequest, 200),
		"PUT /key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000\r\n\r\n" + strings.Repeat("x", 9000) + strings.Repeat(pageRequest, 2*minConsecutivePages),
		strings.Repeat(strings.Repeat(pageRequest, minConsecutivePages)+"GET / HTTP/1.1\r\nHost: a\r\n\r\n", 30),
	}
	for _, change := range [][2]string{
		{"GET", "HEAD"}, {"1.1", "1.0"}, {"1.1", "2.0"}, {"Host: localhost\r\n", ""}, {"localhost", ""}, {"localhost", "a b"}, {"localhost", "[::1]:80"},
		{"/bucket", "http://other/bucket"}, {"bucket", "%zz"}, {"bucket", "large"}, {"bucket", "chunked"}, {"bucket", "aborted"}, {"bucket", "panic"},
		{"bucket", "short"}, {"bucket", "long"}, {"bucket", "empty"}, {"bucket", "refused"},
	} {
		requests = append(requests, strings.Replace(pageRequest, change[0], change[1], 1))
	}
	for _, request := range requests {
		var received []string
		for _, pageCount := range []int{0, minConsecutivePages, minConsecutivePages + 1} {
			connection := dialWithPages(t, address, pageCount)
			connection.sendText(request + lastRequest)
			received = append(received, connection.readUntilClosed())
		}
		if received[0] != received[1] || received[0] != received[2] {
			t.Errorf("request %.200q: expected %.600q, actual %.600q", request, received[0], received[1:])
		}
	}
	if err := stop(); err != nil {
		t.Error(err)
	}
}

func TestConnectionChangesLoopsAndKeepsOneSlot(t *testing.T) {
	address, stop := startPageServer(t, 1, reportLoop)
	for range 3 {
		connection := dialWithPages(t, address, 0)
		for index := range 3*(minConsecutivePages+3) - 1 {
			request, expected := pageRequest, "server"
			if position := index%(minConsecutivePages+3) + 1; position == minConsecutivePages+3 {
				request = "DELETE /bucket/key HTTP/1.1\r\nHost: localhost\r\n\r\n"
			} else if position > minConsecutivePages {
				expected = "pages"
			}
			connection.sendText(request)
			if actual := connection.readBody(); actual != expected {
				t.Fatalf("request %d: expected the loop %q, actual %q", index, expected, actual)
			}
		}
		// The next connection needs the slot.
		connection.sendText(lastRequest)
		connection.readUntilClosed()
	}
	idle := dialWithPages(t, address, minConsecutivePages+1)
	dialWithPages(t, address, 1)
	idle.readUntilClosed()
	if err := stop(); err != nil {
		t.Error(err)
	}
}

func TestPageLoopCancelsRequestOfClosedConnection(t *testing.T) {
	started, cancelled := make(chan struct{}), make(chan struct{})
	address, stop := startPageServer(t, 8, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/wait" {
			close(started)
			waitForSignal(t, request.Context().Done(), "the end of the request's context")
			close(cancelled)
		}
		reportLoop(writer, request)
	})
	connection := dialWithPages(t, address, minConsecutivePages)
	connection.sendText(strings.Replace(pageRequest, "bucket", "wait", 1))
	waitForSignal(t, started, "the request")
	select {
	case <-cancelled:
		t.Error("the request of an open connection was cancelled")
	case <-time.After(3 * closeCheckInterval / 2):
	}
	err := connection.Close()
	waitForSignal(t, cancelled, "the cancellation")
	if err := errors.Join(err, stop()); err != nil {
		t.Error(err)
	}
}

func TestShutdownFinishesActivePagesAndClosesIdleLoops(t *testing.T) {
	started, release, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	address, stop := startPageServer(t, 8, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/wait" {
			close(started)
			waitForSignal(t, release, "the release")
		}
		if request.Context().Err() == nil {
			reportLoop(writer, request)
		}
	})
	idle, active := dialWithPages(t, address, minConsecutivePages+1), dialWithPages(t, address, minConsecutivePages)
	active.sendText(strings.Replace(pageRequest, "bucket", "wait", 1))
	waitForSignal(t, started, "the request")
	go func() {
		defer close(stopped)
		if err := stop(); err != nil {
			t.Error(err)
		}
	}()
	idle.readUntilClosed()
	select {
	case <-stopped:
		t.Error("Serve returned during a request")
	case <-time.After(3 * requestGracePeriod):
	}
	close(release)
	if response := active.readUntilClosed(); !strings.Contains(response, "Connection: close\r\n") || !strings.HasSuffix(response, "pages\r\n0\r\n\r\n") {
		t.Errorf("expected a complete response that ends keep-alive, actual %q", response)
	}
	waitForSignal(t, stopped, "the end of Serve")
}

func TestPageLoopNeedsAuthenticatedRequests(t *testing.T) {
	address, stop := startPageServer(t, 8, reportLoop)
	connection := dialWithPages(t, address, minConsecutivePages+1)
	// Only its handler finds that the first request is anonymous.
	for index, expected := 0, "pages"; index < 3*minConsecutivePages; index, expected = index+1, "server" {
		connection.sendText(strings.Replace(pageRequest, "bucket", "anonymous", 1))
		if actual := connection.readBody(); actual != expected {
			t.Fatalf("request %d: expected the loop %q, actual %q", index, expected, actual)
		}
	}
	if err := stop(); err != nil {
		t.Error(err)
	}
}

func TestLargeHeaderStartsNoPageLoop(t *testing.T) {
	address, stop := startPageServer(t, 8, reportLoop)
	for _, extraLines := range []string{strings.Repeat("A:\r\n", maxPageHeaderLines), "A: " + strings.Repeat("a", maxPageHeaderBytes) + "\r\n"} {
		connection := dialWithPages(t, address, minConsecutivePages)
		connection.sendText(strings.TrimSuffix(pageRequest, "\r\n") + extraLines + "\r\n")
		largeLoop := connection.readBody()
		connection.sendText(pageRequest)
		if smallLoop := connection.readBody(); largeLoop != "server" || smallLoop != "pages" {
			t.Errorf("%d extra bytes: expected the loops server and pages, actual %s and %s", len(extraLines), largeLoop, smallLoop)
		}
	}
	if err := stop(); err != nil {
		t.Error(err)
	}
}

func TestPageLoopHasDeadlineInEveryState(t *testing.T) {
	const timeout = time.Second
	for _, test := range []struct {
		name, text string
		configure  func(*http.Server)
	}{
		{"idle", "", func(server *http.Server) { server.IdleTimeout = timeout }},
		{"partial header", pageRequest[:len(pageRequest)-2], func(server *http.Server) { server.ReadHeaderTimeout = timeout }},
		{"unread response", strings.Replace(pageRequest, "bucket", "endless", 1), func(server *http.Server) { server.WriteTimeout = timeout }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			writeFailed := make(chan struct{})
			address, stop := startPageServer(t, 8, func(writer http.ResponseWriter, request *http.Request) {
				for request.URL.Path == "/endless" {
					if _, err := writer.Write(make([]byte, 1<<20)); err != nil {
						close(writeFailed)
						return
					}
				}
			}, func(server *http.Server) {
				server.IdleTimeout, server.ReadHeaderTimeout, server.ReadTimeout, server.WriteTimeout = time.Hour, time.Hour, time.Hour, time.Hour
				test.configure(server)
			})
			connection := dialWithPages(t, address, 0)
			connection.sendText(strings.Repeat(pageRequest, minConsecutivePages+2) + test.text)
			if strings.Contains(test.text, "endless") {
				waitForSignal(t, writeFailed, "the failure of the write")
			}
			connection.readUntilClosed()
			if err := stop(); err != nil {
				t.Error(err)
			}
		})
	}
}
