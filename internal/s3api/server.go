package s3api

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	maxHeaderBytes     = 32 << 10
	maxConnectionCount = 4096
	headerTimeout      = 20 * time.Second
	// idleTimeout exceeds the 90 s of most SDKs, so that the client closes an idle connection first.
	idleTimeout = 2 * time.Minute
)

// NewServer returns an HTTP/1.1 server for handler that bounds the size of headers, the
// time to send them and the number of connections. Handler sets the deadlines of bodies.
func NewServer(handler http.Handler) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           handler,
		Protocols:         protocols,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         newConnectionLimiter(maxConnectionCount).trackState,
	}
}

// connectionLimiter closes the connection that has been without a complete request for the
// longest time when there are too many, so that idle clients cannot exclude new ones.
type connectionLimiter struct {
	limit int

	mutex sync.Mutex // guards the fields below
	// connections maps each open connection to its element of idle, or to nil while it serves a request.
	connections map[net.Conn]*list.Element
	idle        list.List
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, connections: map[net.Conn]*list.Element{}}
}

func (l *connectionLimiter) trackState(connection net.Conn, state http.ConnState) {
	evicted := l.updateState(connection, state)
	if secured, ok := evicted.(*tls.Conn); ok {
		evicted = secured.NetConn() // A TLS close writes to the peer and could block the accept loop.
	}
	if evicted != nil {
		_ = evicted.Close() // The connection carries no request.
	}
}

// updateState returns the connection to close, or nil.
func (l *connectionLimiter) updateState(connection net.Conn, state http.ConnState) net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element := l.connections[connection]; element != nil {
		l.idle.Remove(element)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.connections[connection] = l.idle.PushBack(connection)
	case http.StateActive:
		l.connections[connection] = nil
	case http.StateHijacked, http.StateClosed:
		delete(l.connections, connection)
	}
	if state != http.StateNew || len(l.connections) <= l.limit {
		return nil
	}
	evicted := l.idle.Remove(l.idle.Front()).(net.Conn)
	delete(l.connections, evicted)
	return evicted
}
