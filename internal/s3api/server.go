package s3api

import (
	"context"
	"net"
	"net/http"
	"time"

	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rawsocket"
)

const (
	maxHeaderBytes = 32 << 10
	headerTimeout  = 20 * time.Second
	// idleTimeout exceeds the 90 s of most SDKs, so that the client closes an idle connection first.
	idleTimeout = 2 * time.Minute
)

// NewServer returns a server for handler that bounds the size of headers. The caller bounds the number of connections.
//
// A connection has a deadline in every state. ReadTimeout and WriteTimeout cover what net/http reads and writes by itself,
// such as the rest of a refused body. A handler replaces them before each transfer that may begin or end later.
//
// It serves only HTTP/1.1. In HTTP/2, uploads that wait for admission use up the flow-control window that they
// share with the admitted ones, and the state of the socket does not show that a client abandoned a request.
func NewServer(handler http.Handler) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: liveness.TrackRequests(removeImpliedHeaders(truncateHTSlibAborts(handler))), Protocols: protocols,
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, ConnContext: addConnection,
		ReadTimeout: headerTimeout + discardTimeout, WriteTimeout: stallTimeout, DisableGeneralOptionsHandler: true,
	}
}

// socketKey is the context key of a request's connection, or of the one below its TLS.
type socketKey struct{}

// ownerKey is the context key of a request's connection, above its TLS.
type ownerKey struct{}

// ownedConnection is a connection of package httpserver, which evicts stalled requests that are not authenticated.
type ownedConnection interface {
	SetOwner(accessKeyID string)
	GetRequestOwner() string
	AllowStall(allowance time.Duration)
}

// setConnectionOwner tells package httpserver whose signature the request of ctx has.
func setConnectionOwner(ctx context.Context, accessKeyID string) {
	if connection, hasOwner := ctx.Value(ownerKey{}).(ownedConnection); hasOwner {
		connection.SetOwner(accessKeyID)
	}
}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	ctx = context.WithValue(ctx, ownerKey{}, connection)
	connection = rawsocket.UnwrapConnection(connection)
	observer, _ := connection.(liveness.Observer)
	return context.WithValue(liveness.NewContext(ctx, observer), socketKey{}, connection)
}

// GetSocket returns the TCP connection of a request to a server from NewServer, or nil.
func GetSocket(ctx context.Context) *rawsocket.Connection {
	socket, _ := ctx.Value(socketKey{}).(*rawsocket.Connection)
	return socket
}
