package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"shardwalk/internal/cluster/rawsocket"
)

const (
	// minEvictionAge protects a connection whose client is about to send a request.
	minEvictionAge = time.Second
	// maxClosesPerSecond bounds the busy connections that are closed for waiting ones. Their clients dial again, and
	// a TLS handshake for every request would take the cores that could end the overload (journal/admission.md).
	maxClosesPerSecond = 100
)

// connectionLimiter bounds an http.Server's connections. At the limit it closes the connection that has been
// without a request for longest, so idle clients and clients that stall in their headers cannot lock others
// out. If all connections are busy, the server stops accepting, and asks clients to close theirs in turn.
type connectionLimiter struct {
	// slots has one element for each open connection.
	slots chan struct{}
	// stopped is closed when the server stops accepting for good.
	stopped chan struct{}
	// isWaiting is set while an accepted connection waits for a slot.
	isWaiting  atomic.Bool
	closeLimit *rate.Limiter

	mutex sync.Mutex // guards the fields below
	// connections has the admitted connections. The value is nil while a request is active.
	connections map[net.Conn]*list.Element
	// inactive holds inactiveConnection values, oldest first.
	inactive list.List
}

type inactiveConnection struct {
	connection net.Conn
	since      time.Time
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{
		slots: make(chan struct{}, limit), stopped: make(chan struct{}), closeLimit: rate.NewLimiter(maxClosesPerSecond, maxClosesPerSecond),
		connections: map[net.Conn]*list.Element{},
	}
}

// trackState is the server's ConnState hook. net/http reports StateNew from its accept loop, so blocking
// there holds back further connections.
func (l *connectionLimiter) trackState(connection net.Conn, state http.ConnState) {
	if state == http.StateNew && !l.acquireSlot() {
		closeSocket(connection)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isAdmitted := l.connections[connection]
	if element != nil {
		l.inactive.Remove(element)
	}
	switch {
	case state != http.StateNew && !isAdmitted:
	case state == http.StateNew || state == http.StateIdle:
		l.connections[connection] = l.inactive.PushBack(inactiveConnection{connection, time.Now()})
	case state == http.StateActive:
		l.connections[connection] = nil
	default:
		delete(l.connections, connection)
		<-l.slots // Never blocks: an admitted connection holds a slot.
	}
}

func (l *connectionLimiter) acquireSlot() bool {
	select {
	case l.slots <- struct{}{}:
		return true
	default:
	}
	l.isWaiting.Store(true)
	defer l.isWaiting.Store(false)
	for {
		l.evictOldest(minEvictionAge)
		select {
		case l.slots <- struct{}{}:
			return true
		case <-l.stopped:
			return false
		case <-time.After(minEvictionAge / 10):
		}
	}
}

// wrapHandler ends keep-alive while a connection waits. Clients that send one request after another are never
// idle for minEvictionAge, so they would otherwise exclude all others for as long as they run.
func (l *connectionLimiter) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if l.isWaiting.Load() && l.closeLimit.Allow() {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}

// evictOldest closes the oldest inactive connection if it is at least minAge old, and reports whether it did.
func (l *connectionLimiter) evictOldest(minAge time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	front := l.inactive.Front()
	if front == nil || time.Since(front.Value.(inactiveConnection).since) < minAge {
		return false
	}
	oldest := l.inactive.Remove(front).(inactiveConnection).connection
	l.connections[oldest] = nil
	closeSocket(oldest)
	return true
}

// closeSocket skips the TLS close notification, whose write could block.
func closeSocket(connection net.Conn) {
	_ = rawsocket.UnwrapConnection(connection).Close() // The server sees the closure as a read error and releases the connection.
}
