package bench

import (
	"context"
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
)

// Request 0 uses up its retries three times, and two other requests succeed during each of them.
func TestClosedLoopOutlastsRefusalsOnlyWhileOtherRequestsSucceed(t *testing.T) {
	for otherCount, isSuccessExpected := range map[int]bool{6: true, 0: false} {
		fixture := newFixture(t)
		fixture.target.AttemptTimeout = 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		others, refusalCount := make(chan struct{}), 0
		_, err := closedLoop{concurrency: 2, requestCount: 1 + otherCount, send: func(_ context.Context, _ *s3client.Client, index int) (int, error) {
			if index > 0 {
				select {
				case others <- struct{}{}:
				case <-ctx.Done():
				}
				return 0, nil
			}
			if refusalCount++; refusalCount > 3 {
				return 0, nil
			}
			for range min(otherCount, 2) {
				select {
				case <-others:
				case <-ctx.Done():
				}
			}
			return 0, &s3client.Error{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
		}}.run(ctx, fixture.target, fixture.dataset)
		if cancel(); (err == nil) != isSuccessExpected {
			t.Errorf("otherCount=%d: error %v after %d attempts", otherCount, err, refusalCount)
		}
	}
}
