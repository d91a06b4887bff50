// Package timing has the waits and periodic calls that end when their owner does.
package timing

import (
	"context"
	"time"
)

// Sleep waits for duration or the end of ctx, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// RunPeriodically calls action after every interval. No call is in progress once stop has returned.
func RunPeriodically(interval time.Duration, action func()) (stop func()) {
	stopped, finished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(interval, func() {
		defer close(finished)
		for {
			action()
			select {
			case <-stopped:
				return
			case <-time.After(interval):
			}
		}
	})
	return func() {
		if !timer.Stop() {
			close(stopped)
			<-finished
		}
	}
}
