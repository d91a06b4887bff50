package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"shardwalk/internal/system/timing"
)

// burstsPerSecond divides the bandwidth limit into the largest amount that passes at once.
const burstsPerSecond = 20

// meter counts the copied bytes, and delays them to a limit.
type meter struct {
	// limiter is nil without a limit.
	limiter    *rate.Limiter
	burstBytes int
	byteCount  *atomic.Int64
}

func newMeter(bytesPerSecond int64, byteCount *atomic.Int64) meter {
	if bytesPerSecond == 0 {
		return meter{burstBytes: bufferBytes, byteCount: byteCount}
	}
	burstBytes := int(min(max(bytesPerSecond/burstsPerSecond, 1), 1<<30))
	return meter{rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes), burstBytes, byteCount}
}

// admitBytes returns once byteCount more bytes are within the limit.
func (m meter) admitBytes(ctx context.Context, byteCount int64) error {
	for remaining := byteCount; remaining > 0 && m.limiter != nil; remaining -= int64(m.burstBytes) {
		if !timing.Sleep(ctx, m.limiter.ReserveN(time.Now(), int(min(remaining, int64(m.burstBytes)))).Delay()) {
			return context.Cause(ctx)
		}
	}
	m.byteCount.Add(byteCount)
	return nil
}

// attach meters the reads of reader. Under a limit they are small, so that no connection is idle for long.
func (m meter) attach(ctx context.Context, reader *checkedReader) *checkedReader {
	const maxLimitedReadBytes = 32 << 10
	if m.limiter != nil {
		reader.maxReadBytes = maxLimitedReadBytes
	}
	reader.onRead = func(byteCount int) error { return m.admitBytes(ctx, int64(byteCount)) }
	return reader
}
