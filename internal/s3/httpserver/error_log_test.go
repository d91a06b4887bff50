package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/s3api"
)

func TestFailedHandshakesAreSummarized(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	server := s3api.NewServer(http.NotFoundHandler())
	server.TLSConfig = &tls.Config{Certificates: make([]tls.Certificate, 1)} // No handshake gets as far as the certificate.
	ctx, cancel := context.WithCancel(t.Context())
	start := time.Now()
	go func() {
		defer cancel()
		for range 20 {
			if connection, err := net.Dial("tcp", listener.Addr().String()); err == nil {
				_ = connection.(*net.TCPConn).CloseWrite()
				_, _ = io.Copy(io.Discard, connection) // The server logs before it closes.
				_ = connection.Close()
			}
		}
	}()
	if err := Serve(ctx, server, listener, 8, slog.New(slog.NewTextHandler(&output, nil))); err != nil {
		t.Fatal(err)
	}
	if lineCount, limit := strings.Count(output.String(), "\n"), 1+int(time.Since(start)/handshakeLogInterval); lineCount == 0 || lineCount > limit {
		t.Errorf("expected 1 to %d lines, actual:\n%s", limit, &output)
	}
}
