package heal

import (
	"context"

	"golang.org/x/time/rate"
)

// Throttle waits until byteCount more bytes may be read.
type Throttle = func(ctx context.Context, byteCount int) error

// NewThrottle returns a Throttle that admits bursts of a tenth of a second.
func NewThrottle(bytesPerSecond int64) Throttle {
	burst := int(max(bytesPerSecond/10, 1))
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), burst)
	return func(ctx context.Context, byteCount int) error {
		for ; byteCount > 0; byteCount -= burst {
			if err := limiter.WaitN(ctx, min(byteCount, burst)); err != nil {
				return err
			}
		}
		return nil
	}
}
