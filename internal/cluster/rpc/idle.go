package rpc

import (
	"errors"
	"time"

	"shardwalk/internal/system/timing"
)

// An idle connection closes without failing any call, in three steps. One side stops sending requests, and says so
// with a frameDrain. The other side stops too, and closes once its own calls have completed. Closing at once would
// fail a request that is already on its way, and the caller could not repeat it, because it might have been executed.

// defaultIdleTimeout is the least time without a call after which a connection closes. It closes within twice that.
const defaultIdleTimeout = 2 * time.Minute

// errDrained is the cause of such a close. A call that meets it has not been sent, and takes a new connection.
var errDrained = errors.New("the connection was idle")

// closeIdleConnections runs until the endpoint closes.
func (e *Endpoint) closeIdleConnections() {
	for {
		if !timing.Sleep(e.ctx, e.idleTimeout) {
			return
		}
		for _, open := range e.listConnections() {
			if !open.wasUsed.Swap(false) && open.serveAccount.usedBytes.Load() == 0 && open.calls.drainIfEmpty() {
				open.removeRoute()
				open.sendSignal(frameDrain)
				open.sendPing() // The monitor closes the connection if the peer is gone.
			}
		}
	}
}

// markUsed writes only once in each timeout, so that the callers of a busy connection share the cache line.
func (c *connection) markUsed() {
	if !c.wasUsed.Load() {
		c.wasUsed.Store(true)
	}
}

func (c *connection) removeRoute() {
	// The mutex orders this after the adoption of a connection that has only just been accepted.
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	c.peer.routes[c.lane].CompareAndSwap(c, nil)
}

func (c *connection) receiveDrain() {
	c.removeRoute()
	c.isDrainedByPeer.Store(true)
	c.endpoint.monitor.scheduleCheck()
}

// closeIfDrained closes a connection that the peer has drained, unless it has pending calls.
func (c *connection) closeIfDrained() {
	if c.isDrainedByPeer.Load() && c.calls.drainIfEmpty() {
		c.fail(errDrained)
	}
}
