package rawsocket

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/cluster/presence"
)

// kernelClockResolution is the longest tick of the kernel's socket timestamps.
const kernelClockResolution = 10 * time.Millisecond

// receiveHistory is the timing of the reads of a connection's current request. A time is zero until its event.
type receiveHistory struct {
	// handlerStart is when the request's header had been parsed.
	handlerStart time.Time
	// lastRead and previousRead are the starts of the last two reads that returned data.
	lastRead, previousRead time.Time
	// backlogStart is the arrival of the first data that then lay unread for presence.SilenceLimit. Later data
	// is no sign of a waiting client, because it may come from the buffers that filled in the meantime.
	backlogStart time.Time
	proxySilence time.Duration
	isProxied    bool
}

// silenceTracker guards a receiveHistory.
type silenceTracker struct {
	mutex sync.Mutex
	receiveHistory
}

func (t *silenceTracker) getHistory() receiveHistory {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.receiveHistory
}

// readSocket is Read, and records its timing. It uses the kernel's timestamp, because a timer in a paused
// process would start only when the process resumes.
func (t *silenceTracker) readSocket(descriptor uintptr, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := time.Now()
	arrival := start
	if start.Sub(t.lastRead) >= presence.SilenceLimit {
		// The read opens the receive window, and the data that follows would replace the timestamp.
		arrival = start.Add(-getTimeSinceData(descriptor))
	}
	size, err := Read(descriptor, buffer)
	if size > 0 {
		t.lastRead, t.previousRead = start, t.lastRead
		if t.backlogStart.IsZero() && time.Since(arrival) >= presence.SilenceLimit-kernelClockResolution {
			t.backlogStart = arrival
		}
	}
	return size, err
}

// BeginRequest notes the start of a request's handler. isProxied says that the request has a presence.SilenceHeader.
func (c *Connection) BeginRequest(proxySilence time.Duration, isProxied bool) {
	c.silence.mutex.Lock()
	defer c.silence.mutex.Unlock()
	c.silence.handlerStart, c.silence.proxySilence, c.silence.isProxied = time.Now(), proxySilence, isProxied
}

// EndRequest makes all later reads count toward the next request.
func (c *Connection) EndRequest() {
	c.silence.mutex.Lock()
	defer c.silence.mutex.Unlock()
	c.silence.receiveHistory = receiveHistory{}
}

// Observe implements presence.Observer.
func (c *Connection) Observe() presence.Status {
	history, status := c.silence.getHistory(), presence.Status{IsClosed: true}
	_ = c.raw.Control(func(descriptor uintptr) { // It fails only if the server has closed the connection.
		status.Silence, status.IsClosed = getTimeSinceData(descriptor), IsClosedByPeer(descriptor)
	})
	status.Age = max(status.Silence-kernelClockResolution, getTimeSince(history.handlerStart))
	status.Silence = max(status.Silence, getTimeSince(history.lastRead), getTimeSince(history.backlogStart))
	if history.isProxied {
		// A proxy checks its own client before it sends the last byte, and may be paused between the two steps.
		status.Silence = max(status.Silence, getTimeSince(history.previousRead)) + history.proxySilence
	}
	status.Silence += kernelClockResolution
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
func IsClosedByPeer(descriptor uintptr) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: pollPeerClosed}}, 0)
		if err != unix.EINTR {
			return err == nil && readyCount > 0
		}
	}
}
