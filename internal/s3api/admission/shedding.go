package admission

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A flow has a standing queue if its oldest request has waited for MaxWait, or for standingQueueAge during a cut. A cut
	// leaves 1/standingQueueDivisor of MaxQueueLength. A longer queue would serve no more requests, and each waiter costs a
	// connection and its TLS handshake.
	standingQueueAge, standingQueueDivisor = 250 * time.Millisecond, 4
	// A cut begins once the flow of a standing queue has grown by 1/growthDivisor. A closed loop does not grow.
	growthDivisor = 16
	// A closed loop whose clients retry refusals looks like an open one, so every cut ends. One that soon follows another lasts twice as long.
	minCutDuration, maxCutDuration = time.Second, 32 * time.Second
	cutRecurrenceTime              = 10 * time.Second

	// A pool answers refusalsPerCore refusals a second at once, and delays each further one by up to maxRefusalDelay,
	// which is the time that its Retry-After names.
	refusalsPerCore = 1000
	maxRefusalDelay = time.Second
)

// queueCut is the state from which a flow's queue is cut.
type queueCut struct {
	// sheddingTime is when the queue last refused a request because of its length.
	sheddingTime time.Time
	// The latest cut lasts for cutDuration, until cutEnd.
	cutEnd      time.Time
	cutDuration time.Duration
	// peakCount is the flow's highest number of running and waiting requests since that cut, before its queue was standing.
	peakCount int
}

func (c *queueCut) recordShedding(now time.Time) {
	if c.sheddingTime = now; now.Before(c.cutEnd) {
		return
	}
	if c.cutDuration = min(2*c.cutDuration, maxCutDuration); now.Sub(c.cutEnd) > cutRecurrenceTime {
		c.cutDuration = minCutDuration
	}
	c.cutEnd, c.peakCount = now.Add(c.cutDuration), 0
}

// mustCutLocked reports whether queue refuses a request with which its flow would have flowCount running and waiting ones.
func (a *Pool) mustCutLocked(queue *flowQueue, flowCount int, now time.Time) bool {
	age, isLong := now.Sub(queue.Front().Value.(waiter).arrivalTime), queue.Len() >= a.MaxQueueLength/standingQueueDivisor
	switch {
	case a.MaxWait == 0:
		return false
	case now.Before(queue.cutEnd):
		return isLong && age > standingQueueAge
	case !isLong || age <= a.MaxWait || now.Sub(queue.cutEnd) < a.MaxWait: // After a cut, the refused clients return.
		queue.peakCount = max(queue.peakCount, flowCount)
		return false
	default:
		return flowCount > queue.peakCount+queue.peakCount/growthDivisor
	}
}

// DelayRefusal counts a refusal, and keeps the clients that retry at once from taking the cores of the admitted requests (I19).
func (a *Pool) DelayRefusal(ctx context.Context) {
	a.metrics.rejections.WithLabelValues(a.Name).Inc()
	ctx, cancel := context.WithTimeout(ctx, maxRefusalDelay)
	defer cancel()
	if a.refusals.Wait(ctx) != nil {
		<-ctx.Done()
	}
}

func newRefusalLimiter() *rate.Limiter {
	refusalsPerSecond := refusalsPerCore * runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(refusalsPerSecond), refusalsPerSecond)
}
