package admission

import (
	"context"
	"time"

	"shardwalk/internal/system/timing"
)

const (
	// Each admitted request earns the credit for refusalsPerGrant refusals without a delay, up to maxRefusalCredit.
	refusalsPerGrant = 0.5
	maxRefusalCredit = 64
	// refusalDelay is the time that the Retry-After of a refusal names.
	refusalDelay = time.Second
)

// DelayRefusal counts a refusal, and precedes its answer. A refusal costs about a tenth of a write, so clients that retry at once
// would take the cores of the admitted requests (I19). A refusal beyond the credit therefore waits. Each that waits holds
// a connection, so they are at most half of MaxQueueLength.
func (a *Pool) DelayRefusal(ctx context.Context) {
	a.metrics.rejections.WithLabelValues(a.Name).Inc()
	if !a.beginRefusalDelay() {
		return
	}
	timing.Sleep(ctx, refusalDelay)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.delayedCount--
}

func (a *Pool) beginRefusalDelay() (isDelayed bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.refusalCredit >= 1 {
		a.refusalCredit--
		return false
	}
	if a.delayedCount >= a.MaxQueueLength/2 {
		return false
	}
	a.delayedCount++
	return true
}
