package liveness

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	maxClientClocks = 1 << 14
	// A sample of a client's clock counts for one to two clockWindow.
	clockWindow = 5 * time.Minute
	// maxRequestDelay is a client's usual timeout, plus the time for which its kernel retransmits after a close. A request
	// that seems older comes from another clock.
	maxRequestDelay = 3 * time.Minute
)

// ClientClocks tells the delay of a forwarded request from the lag of its client's clock, by that client's other requests.
// It is safe for concurrent use.
type ClientClocks struct {
	origin time.Time
	seed   maphash.Seed

	mutex  sync.Mutex // guards clocks
	clocks *simplelru.LRU[uint64, clientClock]
}

// clientClock has the lowest differences, in this window and the one before, between the arrival of a request by the
// node's monotonic clock and its signing time.
type clientClock struct {
	window           time.Duration
	lag, previousLag time.Duration
}

// NewClientClocks returns a ClientClocks that knows no client.
func NewClientClocks() *ClientClocks {
	clocks, _ := simplelru.NewLRU[uint64, clientClock](maxClientClocks, nil) // It fails only for a size below 1.
	return &ClientClocks{origin: time.Now(), seed: maphash.MakeSeed(), clocks: clocks}
}

// RecordRequest notes a request that has just arrived. It returns the latest time, by the node's clock, at which the
// client can have signed it. signingTime is in whole seconds. The delay is at most the age of signingTime at wallTime,
// because SDKs correct a clock that is ahead after their first response.
func (c *ClientClocks) RecordRequest(clientName string, signingTime, wallTime time.Time) (latestSigningTime time.Time) {
	now, id := time.Now(), maphash.String(c.seed, clientName)
	uptime := now.Sub(c.origin)
	lag, window := uptime-signingTime.Sub(c.origin.Round(0)), uptime/clockWindow
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clock, isKnown := c.clocks.Get(id)
	switch {
	case !isKnown || window > clock.window+1:
		clock = clientClock{window, lag, lag}
	case window > clock.window:
		clock = clientClock{window, lag, clock.lag}
	default:
		clock.lag = min(clock.lag, lag)
	}
	c.clocks.Add(id, clock)
	if delay := lag - min(clock.lag, clock.previousLag); delay <= maxRequestDelay {
		now = now.Add(-min(delay, wallTime.Sub(signingTime)))
	}
	return now.Add(time.Second)
}

type latestSigningTimeKey struct{}

// WithLatestSigningTime marks a request with the result of ClientClocks.RecordRequest.
func WithLatestSigningTime(ctx context.Context, latestSigningTime time.Time) context.Context {
	return context.WithValue(ctx, latestSigningTimeKey{}, latestSigningTime)
}

// IncludeForwardingDelay returns status with a ClientWaitTime of at least the time since WithLatestSigningTime. The connection
// of a load balancer does not show what delayed the request on its way there.
//
// If the request has certainly taken MinClientTimeout to arrive, the client wait time starts that much earlier, so that any write
// that began after its signing overtakes it (I10). An earlier start would also count the client's own previous write.
func IncludeForwardingDelay(ctx context.Context, status Status) Status {
	if signed, isKnown := ctx.Value(latestSigningTimeKey{}).(time.Time); isKnown && ctx.Value(observerKey{}) != nil {
		signatureAge := time.Since(signed)
		if signatureAge-status.ClientWaitTime >= MinClientTimeout {
			signatureAge += MinClientTimeout
		}
		status.ClientWaitTime = max(status.ClientWaitTime, signatureAge)
	}
	return status
}
