// Package httpserver runs the HTTP servers of nodes and proxies. It bounds their connections, so that idle and
// stalled clients cannot exclude others, and finishes the active requests at shutdown.
package httpserver

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"time"

	"shardwalk/internal/cluster/rawsocket"
)

const (
	// drainTimeout bounds the wait for active requests at shutdown.
	drainTimeout = 20 * time.Second
	// acceptingDrainTimeout is the part of drainTimeout for which the server may still accept requests.
	acceptingDrainTimeout = 15 * time.Second
	// requestGracePeriod is how long a connection that has sent no request may delay a shutdown.
	requestGracePeriod = 100 * time.Millisecond
)

// Serve serves until ctx ends, then finishes the active requests. It uses TLS if server.TLSConfig is set.
//
// Each of drains waits for work that takes several requests. It runs while the server still accepts those, and again
// after the last request, for the work that has begun in between.
func Serve(ctx context.Context, server *http.Server, listener net.Listener, connectionLimit int, logger *slog.Logger, drains ...func(context.Context)) error {
	return serveConnections(ctx, server, listener, connectionLimit, logger, false, drains)
}

// ServeWithPageLoops is Serve with less CPU time for the consecutive pages of a listing. server needs an IdleTimeout and
// a WriteTimeout, and has no TLSConfig. Its handler must set the Content-Type of a response to a GET.
func ServeWithPageLoops(ctx context.Context, server *http.Server, listener net.Listener, connectionLimit int, logger *slog.Logger) error {
	return serveConnections(ctx, server, listener, connectionLimit, logger, true, nil)
}

func serveConnections(ctx context.Context, server *http.Server, listener net.Listener, connectionLimit int, logger *slog.Logger, hasPageLoops bool, drains []func(context.Context)) error {
	limiter := newConnectionLimiter(connectionLimit)
	server.Handler = limiter.wrapHandler(server.Handler)
	addValues := server.ConnContext
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if addValues != nil {
			ctx = addValues(ctx, connection)
		}
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		connection.(interface{ trackState(http.ConnState) }).trackState(state)
		limiter.trackState(connection, state)
	}
	loops := newPageLoops(server)
	defer loops.abort()
	if hasPageLoops {
		loops.install()
	}
	server.ErrorLog = log.New(newHTTPErrorLog(logger), "", 0)
	if server.TLSConfig = server.TLSConfig.Clone(); server.TLSConfig != nil {
		server.TLSConfig.NextProtos = []string{"http/1.1"}
	}
	listener = &lineLimitListener{Listener: rawsocket.Listener{Listener: listener}, tlsConfig: server.TLSConfig, errorLog: server.ErrorLog}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	acceptingContext, cancelAccepting := context.WithTimeout(drainContext, acceptingDrainTimeout)
	defer cancelAccepting()
	for _, drain := range drains {
		drain(acceptingContext)
	}
	close(limiter.stopped)
	// Shutdown would wait 5 s for the spare connections that clients open and never use.
	eviction := time.AfterFunc(requestGracePeriod, func() {
		for hasEvicted := true; hasEvicted; {
			hasEvicted = limiter.evictOldest(requestGracePeriod / 2)
		}
	})
	defer eviction.Stop()
	loops.stop()
	if errors.Is(server.Shutdown(drainContext), context.DeadlineExceeded) || loops.waitUntilFinished(drainContext) != nil {
		logger.Warn("closing connections with unfinished requests", "timeout", drainTimeout.String())
		return server.Close()
	}
	for _, drain := range drains {
		drain(drainContext)
	}
	return nil
}
