package httpserver

import (
	"cmp"
	"container/list"
	"net"
	"net/http"
	"slices"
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
	// a TLS handshake for every request would take the cores that could end the overload (journal/decisions/overload/admission.md).
	maxClosesPerSecond = 100
)

// connectionLimiter bounds an http.Server's connections. At the limit it closes the connection that has been
// without a request for longest, so idle clients and clients that stall in their headers cannot lock others
// out. If all connections are busy, the server stops accepting, and asks clients to close theirs in turn.
// Both affect the owner with the most connections first, so that one access key cannot take those of the others.
//
// A request without a verified signature keeps its connection at the limit only while the server works on it: it is
// evicted once it has waited for its client for minEvictionAge, and a series of such requests loses its keep-alive.
type connectionLimiter struct {
	// slots has one element for each open connection.
	slots chan struct{}
	// stopped is closed when the server stops accepting for good.
	stopped chan struct{}
	// isWaiting is set while an accepted connection waits for a slot.
	isWaiting  atomic.Bool
	closeLimit *rate.Limiter
	// largestOwner is the owner that had the most connections at countTime, which belongs to the accept loop.
	largestOwner atomic.Value
	countTime    time.Time
	// stalled has what remains of the result of listStalledConnections at countTime. It belongs to the accept loop too.
	stalled []stalledConnection

	mutex sync.Mutex // guards the fields below
	// connections has the admitted connections. The value is nil while a request is active.
	connections map[net.Conn]*list.Element
	// inactive holds inactiveConnection values, oldest first.
	inactive list.List
}

// connectionKey is the context key of a request's connection.
type connectionKey struct{}

type inactiveConnection struct {
	connection net.Conn
	since      time.Time
}

type stalledConnection struct {
	connection net.Conn
	stallTime  time.Duration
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
		if time.Since(l.countTime) >= minEvictionAge/10 {
			l.countTime = time.Now()
			l.largestOwner.Store(l.findLargestOwner())
			l.stalled = l.listStalledConnections()
		}
		// A proxy cannot tell a stalled request from the slow upload of a key that it lacks. So an idle connection goes
		// first, unless the connections without an owner are the most.
		if l.largestOwner.Load() != "" || !l.evictStalledRequest() {
			_ = l.evictOldest(minEvictionAge) || l.evictStalledRequest()
		}
		select {
		case l.slots <- struct{}{}:
			return true
		case <-l.stopped:
			return false
		case <-time.After(minEvictionAge / 10):
		}
	}
}

func (l *connectionLimiter) findLargestOwner() (largest string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := map[string]int{}
	for connection := range l.connections {
		owner := getOwnership(connection).getOwner()
		if counts[owner]++; counts[owner] > counts[largest] {
			largest = owner
		}
	}
	return largest
}

func (l *connectionLimiter) belongsToLargestOwner(connection net.Conn) bool {
	return l.largestOwner.Load() == getOwnership(connection).getOwner()
}

// wrapHandler ends keep-alive while a connection waits. Clients that send one request after another are never
// idle for minEvictionAge, so they would otherwise exclude all others for as long as they run.
func (l *connectionLimiter) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if l.isWaiting.Load() {
			connection := request.Context().Value(connectionKey{}).(net.Conn)
			if getOwnership(connection).getAnonymousTime() >= minEvictionAge || l.belongsToLargestOwner(connection) && l.closeLimit.Allow() {
				writer.Header().Set("Connection", "close")
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// evictOldest closes a connection that has been inactive for at least minAge, and reports whether there was one.
// It takes the oldest one of the largest owner, or else the oldest of all.
func (l *connectionLimiter) evictOldest(minAge time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var selected *list.Element
	for element := l.inactive.Front(); element != nil && time.Since(element.Value.(inactiveConnection).since) >= minAge; element = element.Next() {
		if l.belongsToLargestOwner(element.Value.(inactiveConnection).connection) {
			selected = element
			break
		}
		selected = cmp.Or(selected, element)
	}
	if selected == nil {
		return false
	}
	l.evictLocked(l.inactive.Remove(selected).(inactiveConnection).connection)
	return true
}

// listStalledConnections returns those whose requests are not authenticated, and have waited for their clients for minEvictionAge, the longest first.
func (l *connectionLimiter) listStalledConnections() (stalled []stalledConnection) {
	l.mutex.Lock()
	for connection, element := range l.connections {
		if stallTime := getOwnership(connection).getStallTime(); element == nil && stallTime >= minEvictionAge {
			stalled = append(stalled, stalledConnection{connection, stallTime})
		}
	}
	l.mutex.Unlock()
	slices.SortFunc(stalled, func(left, right stalledConnection) int { return cmp.Compare(right.stallTime, left.stallTime) })
	return stalled
}

// evictStalledRequest closes the first connection of stalled that is still stalled, and reports whether there was one.
func (l *connectionLimiter) evictStalledRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.stalled) > 0 {
		connection := l.stalled[0].connection
		l.stalled = l.stalled[1:]
		if element, isAdmitted := l.connections[connection]; isAdmitted && element == nil && getOwnership(connection).getStallTime() >= minEvictionAge {
			l.evictLocked(connection)
			return true
		}
	}
	return false
}

// evictLocked releases the slot at once, because net/http lingers for 500 ms after a request with an unread body.
func (l *connectionLimiter) evictLocked(connection net.Conn) {
	closeSocket(connection)
	delete(l.connections, connection)
	<-l.slots
}

// closeSocket skips the TLS close notification, whose write could block.
func closeSocket(connection net.Conn) {
	_ = rawsocket.UnwrapConnection(connection).Close() // The server sees the closure as a read error and releases the connection.
}
