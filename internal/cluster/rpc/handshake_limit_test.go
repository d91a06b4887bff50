package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentConnectionsDoNotKeepTheHandshakeSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 4
		limiter, start := newHandshakeLimiter(limit), time.Now()
		for range 2 * limit {
			ctx, release := limiter.acquireSlot(t.Context())
			acceptTime := time.Now()
			go func() {
				defer release()
				select {
				case <-ctx.Done():
				case <-time.After(handshakeTimeout):
				}
				if age := time.Since(acceptTime); age < minHandshakeTime && t.Context().Err() == nil {
					t.Errorf("a handshake was cancelled after %v", age)
				}
			}()
		}
		ctx, release := limiter.acquireSlot(t.Context())
		defer release()
		if waitTime := time.Since(start); waitTime > 3*minHandshakeTime || ctx.Err() != nil {
			t.Errorf("a peer waited for %v of simulated time, and its context has the error %v", waitTime, ctx.Err())
		}
	})
}
