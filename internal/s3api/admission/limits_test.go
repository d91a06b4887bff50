package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

const modelNodeCount = 48

func newTestLimiter() (*Limiter, *Pool) {
	metrics, options := NewMetrics(nil), PoolOptions{SlotCount: 512, MaxQueueLength: 2048}
	pool := NewPool(options, metrics)
	return NewLimiter(metrics, NewPool(options, metrics), pool), pool
}

func TestWriteLimitFollowsTheMedianDelayBesideListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, balancedLimit = 400, 100
		limiter, pool := newTestLimiter()
		// The delay is proportional to the running writes, and ten times as high on one node in three.
		runIntervals := func(listingKeyIDs []string, delayPerWrite time.Duration) {
			for range 50 {
				time.Sleep(LimitInterval)
				pool.demand.addRequest("writer", time.Now(), writeCount, writeCount)
				for _, factor := range []int{1, 1, 10} {
					coreWait := time.Duration(factor*min(pool.limit, writeCount)) * delayPerWrite / coreWaitsPerCall
					limiter.AddReport(LoadReport{Load: Load{CoreWait: coreWait, RequestCount: writeCount, ListingKeyIDs: listingKeyIDs}})
				}
				limiter.AdjustLimits(modelNodeCount)
			}
		}
		listers := []string{"reader"}
		if runIntervals(listers, sharedTargetDelay/balancedLimit); pool.limit < balancedLimit/2 || pool.limit > 2*balancedLimit {
			t.Errorf("expected a limit near %d, actual %d", balancedLimit, pool.limit)
		}
		if runIntervals(listers, sharedTargetDelay); pool.limit != minNodeLimit {
			t.Errorf("expected the lowest limit %d on saturated nodes, actual %d", minNodeLimit, pool.limit)
		}
		if runIntervals(listers, 0); pool.limit < writeCount {
			t.Errorf("expected no waiting writes on idle cores, actual limit %d", pool.limit)
		}
		if runIntervals(nil, sharedTargetDelay/balancedLimit); pool.limit < writeCount {
			t.Errorf("expected no waiting writes without listings, actual limit %d", pool.limit)
		}
	})
}

func TestLimitFallsWhileAllPollsTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 400
		limiter, pool := newTestLimiter()
		for range 30 {
			time.Sleep(LimitInterval)
			pool.demand.addRequest("writer", time.Now(), writeCount, writeCount)
			limiter.AdjustLimits(modelNodeCount)
		}
		if limit := pool.limit; limit != minNodeLimit {
			t.Errorf("expected the lowest limit %d, actual %d", minNodeLimit, limit)
		}
	})
}

// The gateway has no disks, so only a peer's report shows the lag.
func TestLimitFallsWhileHealingIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 400
		limiter, pool := newTestLimiter()
		runIntervals := func(intervalCount int, delay time.Duration, isHealingBehind bool) {
			for range intervalCount {
				time.Sleep(LimitInterval)
				pool.demand.addRequest("writer", time.Now(), writeCount, writeCount)
				for index := range 3 {
					limiter.AddReport(LoadReport{Load: Load{CoreWait: delay / coreWaitsPerCall, RequestCount: writeCount, IsHealingBehind: isHealingBehind && index == 0}})
				}
				limiter.AdjustLimits(modelNodeCount)
			}
		}
		if runIntervals(100, 0, true); pool.limit < writeCount {
			t.Errorf("expected no waiting writes on idle nodes, actual limit %d", pool.limit)
		}
		if runIntervals(100, exclusiveTargetDelay/2, true); pool.limit != minNodeLimit {
			t.Errorf("expected the limit %d within the usual target delay, actual %d", minNodeLimit, pool.limit)
		}
		if runIntervals(100, 2*exclusiveTargetDelay, true); pool.limit != minHealingLimit {
			t.Errorf("expected the limit %d while healing is behind, actual %d", minHealingLimit, pool.limit)
		}
		if runIntervals(1200, 2*exclusiveTargetDelay, false); pool.limit != minNodeLimit {
			t.Errorf("expected the lowest limit %d after healing has caught up, actual %d", minNodeLimit, pool.limit)
		}
	})
}
