package rawsocket

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Unacknowledged spliced bytes keep their whole huge pages allocated, also after sendmemory.Free, and no limit of the
// process or of TCP counts those. So all sockets copy while maxStalledCount of them are stalled (journal/decisions/listing/shared-pages.md).
const (
	maxStalledCount = 16
	// A socket is stalled if the peer has not acknowledged its spliced bytes within one or two stallCheckIntervals.
	stallCheckInterval = 250 * time.Millisecond
	// orphanLifetime is about the time for which the kernel keeps sending the data of a closed socket.
	orphanLifetime = 2 * time.Minute
)

var processStalledCount atomic.Int32

// spliceTracker knows whether one socket is stalled.
type spliceTracker struct {
	// stalledCount is nil, for processStalledCount, except in tests.
	stalledCount *atomic.Int32

	mutex sync.Mutex // guards the fields below
	// endOffset is the count of acknowledged bytes that includes all spliced ones. It is zero before the first splice.
	endOffset uint64
	// hasCheck is set while a call of checkSplicedBytes is scheduled.
	hasCheck, isStalled, isClosed bool
}

func (t *spliceTracker) getStalledCount() *atomic.Int32 {
	if t.stalledCount != nil {
		return t.stalledCount
	}
	return &processStalledCount
}

func (t *spliceTracker) setStalledLocked(isStalled bool) {
	if isStalled && !t.isStalled {
		t.getStalledCount().Add(1)
	} else if t.isStalled && !isStalled {
		t.getStalledCount().Add(-1)
	}
	t.isStalled = isStalled
}

// trySplice is spliceBuffers, unless this socket has unacknowledged data or too many are stalled.
func (c *Connection) trySplice(descriptor uintptr, buffers [][]byte) (size int, isSpliced bool) {
	tracker := &c.spliced
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	info := getTCPInfo(descriptor)
	if hasQueuedBytes(&info) || tracker.isClosed || tracker.getStalledCount().Load() >= maxStalledCount {
		return 0, false
	}
	size = spliceBuffers(descriptor, buffers)
	if tracker.endOffset = info.Bytes_acked + uint64(size); !tracker.hasCheck {
		c.scheduleCheckLocked()
	}
	return size, true
}

func (c *Connection) hasSplicedBytesLocked() (isQueued bool) {
	_ = c.raw.Control(func(descriptor uintptr) { // It fails only after Close.
		info := getTCPInfo(descriptor)
		// A reset discards the queue, but leaves Notsent_bytes.
		isQueued = info.State != unix.BPF_TCP_CLOSE && hasQueuedBytes(&info) && info.Bytes_acked < c.spliced.endOffset
	})
	return isQueued
}

func (c *Connection) scheduleCheckLocked() {
	endOffset := c.spliced.endOffset
	c.spliced.hasCheck = true
	time.AfterFunc(stallCheckInterval, func() { c.checkSplicedBytes(endOffset) })
}

// checkSplicedBytes takes the tracker's endOffset as of one stallCheckInterval ago.
func (c *Connection) checkSplicedBytes(previousEndOffset uint64) {
	tracker := &c.spliced
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.isClosed {
		return
	}
	if tracker.hasCheck = c.hasSplicedBytesLocked(); tracker.hasCheck {
		c.scheduleCheckLocked()
	}
	tracker.setStalledLocked(tracker.hasCheck && tracker.endOffset == previousEndOffset)
}

// Close implements net.Conn. A socket with unacknowledged spliced bytes then counts as stalled for orphanLifetime.
func (c *Connection) Close() error {
	tracker := &c.spliced
	tracker.mutex.Lock()
	if !tracker.isClosed && tracker.hasCheck {
		if tracker.setStalledLocked(c.hasSplicedBytesLocked()); tracker.isStalled {
			stalledCount := tracker.getStalledCount()
			time.AfterFunc(orphanLifetime, func() { stalledCount.Add(-1) })
		}
	}
	tracker.isClosed = true
	tracker.mutex.Unlock()
	return c.TCPConn.Close()
}
