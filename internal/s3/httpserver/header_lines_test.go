package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/s3api"
)

func TestHeaderLinesOfAllConnectionsAreBounded(t *testing.T) {
	const largeLineCount = 5000
	authority := httptest.NewTLSServer(nil)
	authority.Close()
	for _, tlsConfig := range []*tls.Config{nil, authority.TLS} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := s3api.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if isTLS := request.TLS != nil && request.TLS.HandshakeComplete; isTLS != (tlsConfig != nil) {
				t.Errorf("unexpected Request.TLS=%v", request.TLS)
			}
			_, _ = io.Copy(io.Discard, request.Body)
		}))
		server.TLSConfig = tlsConfig
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = Serve(ctx, server, listener, 1000, slog.New(slog.DiscardHandler)) }()
		openConnection := func() net.Conn {
			connection, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = connection.Close() })
			if tlsConfig == nil {
				return connection
			}
			return tls.Client(connection, &tls.Config{ServerName: "127.0.0.1", RootCAs: authority.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs})
		}
		// sendRequest returns the first status code, or 0 if the connection is closed.
		sendRequest := func(connection net.Conn, lineCount int, suffix string) int {
			_, _ = fmt.Fprint(connection, "PUT / HTTP/1.1\r\nHost: node\r\n", strings.Repeat("a:\r\n", lineCount), suffix)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		}

		reused := openConnection()
		for index := range 100 {
			if actual := sendRequest(reused, largeLineCount, "\r\n"); actual != http.StatusOK {
				t.Fatalf("sequential request %d: actual status %d", index, actual)
			}
		}
		var stalled []net.Conn
		for _, lineCount := range []int{largeLineCount, 500} {
			for status := http.StatusContinue; status == http.StatusContinue; {
				if stalled = append(stalled, openConnection()); len(stalled) > 100 {
					t.Fatalf("the server holds %d headers of %d lines", len(stalled), lineCount)
				}
				status = sendRequest(stalled[len(stalled)-1], lineCount, "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n")
				if status != http.StatusContinue && status != 0 {
					t.Fatalf("expected a closed connection, which clients retry, actual status %d", status)
				}
			}
		}
		if actual := sendRequest(reused, 50, "Content-Length: 9000\r\n\r\n"+strings.Repeat("1\n", 4500)); actual != http.StatusOK {
			t.Errorf("ordinary request: actual status %d", actual)
		}
		for _, connection := range stalled {
			_ = connection.Close()
		}
		for deadline := time.Now().Add(time.Minute); sendRequest(openConnection(), largeLineCount, "\r\n") != http.StatusOK; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the lines of closed connections were not released")
			}
		}
		if body, err := fetchBody(listener.Addr().String()); tlsConfig != nil && !strings.Contains(body, "HTTPS server") {
			t.Errorf("plain request to a TLS server: actual body %q, error=%v", body, err)
		}
	}
}
