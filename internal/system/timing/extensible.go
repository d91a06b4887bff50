package timing

import (
	"context"
	"time"
)

// WithExtensibleTimeout returns a context that is cancelled once both minTimeout and the result of getTimeout have passed since
// startTime. getTimeout is first called after minTimeout, and again whenever its result has passed, so it may follow a rising latency.
func WithExtensibleTimeout(ctx context.Context, startTime time.Time, minTimeout time.Duration, getTimeout func() time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(minTimeout-time.Since(startTime), func() {
		defer cancel()
		for {
			if remaining := getTimeout() - time.Since(startTime); remaining <= 0 || !Sleep(ctx, remaining) {
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
