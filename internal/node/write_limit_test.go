package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWriteLimitFollowsTheMedianDelayBesideListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, lowestLimit, balancedLimit = 400, 32, 100
		var policy writeLimitPolicy
		limit := noWriteLimit
		// The delay is proportional to the running writes, and ten times as high on one node in three.
		runIntervals := func(hasListings bool, delayPerWrite time.Duration) {
			for range 50 {
				time.Sleep(writeLimitInterval)
				for _, factor := range []int{1, 1, 10} {
					policy.addPressure(pressure{time.Duration(factor*min(limit, writeCount)) * delayPerWrite, hasListings})
				}
				limit = policy.computeLimit(limit, writeCount, lowestLimit)
			}
		}
		if runIntervals(true, targetQueueDelay/balancedLimit); limit <= lowestLimit || limit > 2*balancedLimit {
			t.Errorf("expected a limit near %d, actual %d", balancedLimit, limit)
		}
		if runIntervals(true, targetQueueDelay); limit != lowestLimit {
			t.Errorf("expected the lowest limit %d on saturated nodes, actual %d", lowestLimit, limit)
		}
		if runIntervals(true, 0); limit < writeCount {
			t.Errorf("expected no waiting writes on idle cores, actual limit %d", limit)
		}
		if runIntervals(false, targetQueueDelay); limit != noWriteLimit {
			t.Errorf("expected no limit without listings, actual %d", limit)
		}
	})
}
