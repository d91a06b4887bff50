package rpc

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// minHandshakeTime is how long an inbound handshake may take while another connection waits for its slot.
const minHandshakeTime = time.Second

// handshakeLimiter bounds the inbound handshakes. At the limit it cancels the oldest one, so that connections that never
// authenticate cannot keep a peer waiting for their handshakeTimeout.
type handshakeLimiter struct {
	slots chan struct{}

	mutex sync.Mutex // guards pending
	// pending holds pendingHandshake values, oldest first.
	pending list.List
}

type pendingHandshake struct {
	startTime time.Time
	cancel    context.CancelFunc
}

func newHandshakeLimiter(limit int) *handshakeLimiter {
	return &handshakeLimiter{slots: make(chan struct{}, limit)}
}

// acquireSlot returns the context of a handshake, and the function to call at its end.
func (l *handshakeLimiter) acquireSlot(ctx context.Context) (_ context.Context, release func()) {
	for isAcquired := false; !isAcquired; {
		if len(l.slots) == cap(l.slots) {
			l.cancelOldest()
		}
		select {
		case l.slots <- struct{}{}:
			isAcquired = true
		case <-time.After(minHandshakeTime / 10):
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element := l.pending.PushBack(pendingHandshake{time.Now(), cancel})
	return ctx, func() {
		cancel()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pending.Remove(element) // It does nothing after cancelOldest.
		<-l.slots
	}
}

// cancelOldest spares a handshake that is younger than minHandshakeTime.
func (l *handshakeLimiter) cancelOldest() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if oldest := l.pending.Front(); oldest != nil && time.Since(oldest.Value.(pendingHandshake).startTime) >= minHandshakeTime {
		l.pending.Remove(oldest).(pendingHandshake).cancel()
	}
}
