package httpserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3api"
	"shardwalk/internal/testkit/slowtest"
)

// startHTTP returns the server's address and a function that stops it and returns Serve's result.
func startHTTP(t *testing.T, connectionLimit int, handler http.HandlerFunc) (address string, stop func() error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- Serve(ctx, s3api.NewServer(handler), listener, connectionLimit, slog.New(slog.DiscardHandler))
	}()
	return listener.Addr().String(), func() error {
		cancel()
		return <-result
	}
}

func fetchBody(address string) (string, error) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 10 * time.Second}
	response, err := client.Get("http://" + address)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestShutdownFinishesActiveRequests(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	address, stop := startHTTP(t, 8, func(writer http.ResponseWriter, request *http.Request) {
		close(started)
		<-release
		if request.Context().Err() == nil {
			_, _ = io.WriteString(writer, "complete")
		}
	})
	stopResult := make(chan error, 1)
	go func() {
		<-started
		time.AfterFunc(3*requestGracePeriod, func() { close(release) })
		stopResult <- stop()
	}()
	if body, err := fetchBody(address); body != "complete" || err != nil {
		t.Errorf("expected the complete response, actual %q, error=%v", body, err)
	}
	if err := <-stopResult; err != nil {
		t.Error(err)
	}
}

func TestStalledClientsDoNotExcludeOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	const connectionLimit = 4
	address, stop := startHTTP(t, connectionLimit, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "served")
	})
	var stalled []net.Conn
	for range 2 * connectionLimit {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		if _, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost:"); err != nil {
			t.Fatal(err)
		}
		stalled = append(stalled, connection)
	}
	if body, err := fetchBody(address); body != "served" || err != nil {
		t.Errorf("expected a response, actual %q, error=%v", body, err)
	}
	if err := stalled[0].SetReadDeadline(time.Now().Add(5 * time.Second)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(stalled[0]); os.IsTimeout(err) {
		t.Error("the oldest stalled connection is still open")
	}
	if err := stop(); err != nil {
		t.Error(err)
	}
}

func TestBusyClientDoesNotExcludeOthers(t *testing.T) {
	address, stop := startHTTP(t, 1, func(http.ResponseWriter, *http.Request) {})
	busyClient := http.Client{Transport: new(http.Transport)}
	defer busyClient.CloseIdleConnections()
	result := make(chan error, 1)
	for requestCount := 0; len(result) == 0; requestCount++ {
		response, err := busyClient.Get("http://" + address)
		if err != nil || response.Body.Close() != nil {
			t.Fatalf("request %d of the busy client failed: %v", requestCount, err)
		}
		if requestCount == 0 {
			go func() {
				_, err := fetchBody(address)
				result <- err
			}()
		}
	}
	if err := errors.Join(<-result, stop()); err != nil {
		t.Error(err)
	}
}

// The flood's connections are busy in turn, and those of the other key have been idle for longer.
func TestLargestOwnerLosesItsConnectionsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 8
		limiter := newConnectionLimiter(limit)
		var connections []*lineLimitConnection
		connect := func(owner string) *lineLimitConnection {
			socket, _ := net.Pipe()
			connection := &lineLimitConnection{Conn: socket, socket: socket}
			limiter.trackState(connection, http.StateNew)
			connection.SetOwner(owner)
			return connection
		}
		for index := range limit {
			connections = append(connections, connect([]string{"lister", "flood"}[min(index/2, 1)]))
		}
		go connect("newcomer")
		synctest.Wait()
		handler := limiter.wrapHandler(http.NotFoundHandler())
		for _, connection := range connections {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, connection), http.MethodGet, "/", nil))
			if isClosed := response.Header().Get("Connection") == "close"; isClosed != (connection.getOwner() == "flood") {
				t.Errorf("owner=%q: isClosed=%t", connection.getOwner(), isClosed)
			}
		}
		time.Sleep(minEvictionAge + time.Millisecond)
		for index, connection := range connections {
			if isClosed := connection.SetDeadline(time.Time{}) != nil; isClosed != (index == 2) {
				t.Errorf("connection %d of %q: isClosed=%t", index, connection.getOwner(), isClosed)
			}
		}
		close(limiter.stopped)
	})
}
