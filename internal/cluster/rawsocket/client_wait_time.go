package rawsocket

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/cluster/liveness"
)

const (
	// kernelClockResolution is the longest tick of the kernel's socket timestamps.
	kernelClockResolution = 10 * time.Millisecond
	// minRequestBytes is less than any signed request, and more than the last messages of a TLS handshake.
	minRequestBytes = 128
)

// receiveHistory is the timing of the reads of a connection's current request. A time is zero until its event.
type receiveHistory struct {
	// handlerStart is when the request's header had been parsed.
	handlerStart time.Time
	// lastRead is the start of the last read that returned data.
	lastRead time.Time
	// backlogStart is the arrival of the first data that then lay unread for liveness.MinClientTimeout. Later data
	// is no sign of a waiting client, because it may come from the buffers that filled in the meantime.
	backlogStart time.Time
	// waitStart is the start of the first read since lastRead, if that found no data.
	waitStart time.Time
}

// waitTimeTracker guards a receiveHistory.
type waitTimeTracker struct {
	mutex sync.Mutex
	receiveHistory
	// drainTime is the start of the last read, of any request, that left the socket without data.
	drainTime time.Time
}

func (t *waitTimeTracker) getHistory() receiveHistory {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.receiveHistory
}

// readSocket is Read, and records its timing. It uses the kernel's timestamp, because a timer in a paused
// process would start only when the process resumes.
func (t *waitTimeTracker) readSocket(descriptor uintptr, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := time.Now()
	arrival := start
	// Without unread data, the timestamp is that of an earlier read, perhaps of the previous request.
	// Unread data has arrived after drainTime, so shortly after that it needs no system call.
	if start.Sub(t.lastRead) >= liveness.MinClientTimeout && start.Sub(t.drainTime) > kernelClockResolution &&
		getTimeSinceData(descriptor) > kernelClockResolution && hasEvent(descriptor, unix.POLLIN) {
		// The read opens the receive window, and the data that follows would replace the timestamp.
		arrival = start.Add(-getTimeSinceData(descriptor))
	}
	if t.handlerStart.IsZero() && t.waitStart.IsZero() && getTimeSince(t.lastRead) >= liveness.MinClientTimeout {
		// The server was paused after a read, so a load balancer may have waited for its part of the TLS handshake.
		t.backlogStart = cmp.Or(t.backlogStart, t.lastRead)
	}
	size, err := Read(descriptor, buffer)
	if size < len(buffer) && (err == nil || errors.Is(err, unix.EAGAIN)) {
		t.drainTime = start
	}
	if size <= 0 {
		t.waitStart = cmp.Or(t.waitStart, start)
		return size, err
	}
	if size >= minRequestBytes && t.handlerStart.IsZero() {
		// A request may begin with this read. Earlier reads, such as those of the TLS handshake, count only
		// if it follows them directly, because it may then have waited for them in a load balancer.
		if !t.waitStart.IsZero() && arrival.Sub(t.waitStart) >= liveness.MinClientTimeout {
			t.backlogStart = time.Time{}
		}
	}
	t.lastRead, t.waitStart = start, time.Time{}
	if t.backlogStart.IsZero() && time.Since(arrival) >= liveness.MinClientTimeout-kernelClockResolution {
		t.backlogStart = arrival
	}
	return size, err
}

// BeginRequest notes the start of a request's handler.
func (c *Connection) BeginRequest() {
	c.probe.beginRequest()
	c.waitTime.mutex.Lock()
	defer c.waitTime.mutex.Unlock()
	c.waitTime.handlerStart = time.Now()
}

// EndRequest makes all later reads count toward the next request.
func (c *Connection) EndRequest() {
	c.waitTime.mutex.Lock()
	defer c.waitTime.mutex.Unlock()
	c.waitTime.receiveHistory = receiveHistory{}
}

// Observe implements liveness.Observer.
func (c *Connection) Observe() liveness.Status {
	history, status := c.waitTime.getHistory(), liveness.Status{IsClosed: true, UnconfirmedTime: c.probe.getUnconfirmedTime()}
	_ = c.raw.Control(func(descriptor uintptr) { // It fails only if the server has closed the connection.
		status.ClientWaitTime, status.IsClosed = getTimeSinceData(descriptor), IsClosedByPeer(descriptor)
	})
	status.Age = max(status.ClientWaitTime-kernelClockResolution, getTimeSince(history.handlerStart))
	status.ClientWaitTime = max(status.ClientWaitTime, getTimeSince(history.lastRead), getTimeSince(history.backlogStart)) + kernelClockResolution
	return status
}

func getTimeSince(event time.Time) time.Duration {
	if event.IsZero() {
		return 0
	}
	return time.Since(event)
}

// IsClosedByPeer reports whether the end of a socket's stream has arrived, even behind unread data.
// A read or a peek would take a TLS close notification for data.
func IsClosedByPeer(descriptor uintptr) bool { return hasEvent(descriptor, pollPeerClosed) }

func hasEvent(descriptor uintptr, events int16) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0)
		if err != unix.EINTR {
			return err == nil && readyCount > 0
		}
	}
}
