package revalidation

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/testkit/knownbug"
)

func TestKnownBugFirstRequestAfterAnOutageSkipsTheFeed(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		var hasRecovered atomic.Bool
		cluster := newTestCluster(1)
		barrier := NewBarrier(func(queries []Query[*testCopy]) ([]Result[*testCopy], error) {
			if !hasRecovered.Load() {
				return nil, errors.New("the feed is down")
			}
			return cluster.exchangeChanges(queries)
		}, getLongTimeout)
		if _, err := barrier.Refresh(t.Context(), cluster.copies[0]); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("expected ErrUnavailable during the outage, actual %v", err)
		}
		hasRecovered.Store(true)
		time.Sleep(time.Hour)
		if _, err := barrier.Refresh(t.Context(), cluster.copies[0]); err != nil {
			violation = fmt.Errorf("an hour after the feed has recovered: %w", err)
		}
		time.Sleep(time.Minute) // The probe ends.
	})
	knownbug.ReportOutcome(t, "A5", violation)
}
