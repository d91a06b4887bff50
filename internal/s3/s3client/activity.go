package s3client

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// transferIdleTime is how long after the last received data a group's link counts as busy.
const transferIdleTime = 2 * time.Second

// groupActivity is what the concurrent calls of an EndpointGroup know about each other.
type groupActivity struct {
	hedgeCount atomic.Int64
	// answeredCallTime is the start of the call of Hedge that succeeded last. dataTime is when a progressReader last received data.
	answeredCallTime, dataTime atomic.Pointer[time.Time]
}

// acquireHedgeSlot reports whether the call that began at callTime may run one more attempt. If data arrives and no
// later call has overtaken it, the client's link may be the bottleneck, which more attempts would only load further.
// One hedge at a time then finds out whether it is the endpoint instead.
func (g *EndpointGroup) acquireHedgeSlot(callTime time.Time) bool {
	answeredCallTime, dataTime := g.activity.answeredCallTime.Load(), g.activity.dataTime.Load()
	isLinkBusy := dataTime != nil && time.Since(*dataTime) < transferIdleTime && (answeredCallTime == nil || answeredCallTime.Before(callTime))
	if count := g.activity.hedgeCount.Add(1); isLinkBusy && count > 1 || g.MaxHedges != 0 && count > g.MaxHedges {
		g.activity.hedgeCount.Add(-1)
		return false
	}
	return true
}

type progressKey struct{}

// withProgressTimeout returns a context that ends after AttemptTimeout without data.
func (g *EndpointGroup) withProgressTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(g.AttemptTimeout, func() { cancel(context.DeadlineExceeded) })
	recordProgress := func() {
		timer.Reset(g.AttemptTimeout)
		g.activity.dataTime.Store(new(time.Now()))
	}
	return context.WithValue(ctx, progressKey{}, recordProgress), func() {
		timer.Stop()
		cancel(nil)
	}
}

// NewProgressReader returns body, whose data counts as progress if ctx stems from EndpointGroup.Repeat.
func NewProgressReader(ctx context.Context, body io.Reader) io.Reader {
	if recordProgress, isRepeated := ctx.Value(progressKey{}).(func()); isRepeated {
		return progressReader{body, recordProgress}
	}
	return body
}

type progressReader struct {
	body           io.Reader
	recordProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	size, err := r.body.Read(buffer)
	if size > 0 && err == nil { // A body that ends with its first read shows no busy link.
		r.recordProgress()
	}
	return size, err
}
