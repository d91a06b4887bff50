package listcache

import (
	"errors"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/listing/boundary"
)

// slowBlockLifetime outlasts the fetch that a page has waited for.
const slowBlockLifetime = 15 * time.Second

// coldPageRoundTrips counts the consecutive calls of a page that needs an epoch, boundaries, a new block and a report.
const coldPageRoundTrips = 10

// ErrBlockSlow means that a recent page has waited for the same block in vain. The caller walks instead.
var ErrBlockSlow = errors.New("the block has recently timed out")

// EstimatePageTimeout returns how long a page should wait for its blocks at the current round trip. While all calls are
// slow, a fallback would only add walks (I19). It is zero without a quorum, because unanswered pings raise the round trip too.
// Reports of progress override that, since an overload also makes nodes suspect.
func (c *Cache) EstimatePageTimeout() time.Duration {
	if c.fetcher.progress.IsWithin(progressLifetime) {
		return FetchMethod.Timeout
	}
	for _, group := range c.client.Layout.GetPlacement().Groups() {
		for _, set := range group.Sets {
			if !c.client.ReachesQuorum(set) {
				return 0
			}
		}
	}
	return min(hedge.ComputeSlowThreshold(coldPageRoundTrips*c.client.Transport.GetRoundTrip(), 0), FetchMethod.Timeout)
}

// EstimateSharedWalkTimeout is EstimatePageTimeout in a wide cluster, where the own walks of all gateways would call
// every disk for each of them (I23). Otherwise it is zero.
func (c *Cache) EstimateSharedWalkTimeout() time.Duration {
	if !c.client.Layout.IsWide() {
		return 0
	}
	return c.EstimatePageTimeout()
}

// SkipSlowBlock makes Get fail at once for the block at which it last failed for query, until that block arrives or
// slowBlockLifetime ends. Its owners may lack a quorum, and each of its pages would then wait for the whole timeout.
func (c *Cache) SkipSlowBlock(query *Query) {
	if query.failedBlock != nil {
		c.slowBlocks.Add(*query.failedBlock, time.Now())
	}
}

// retrySlowBlock fetches a skipped block in the background. Its pages would otherwise keep walking after the overload
// that made it slow has ended (I19).
func (c *Cache) retrySlowBlock(span boundary.Span, epoch uint64) {
	c.asGateway.refreshes.Start(getFlightKey(span), func() (*entry, error) {
		refreshed, err := c.refreshCopy(span, epoch)
		if err == nil {
			c.slowBlocks.Remove(getSpanKey(span))
		}
		return refreshed, err
	})
}

func (c *Cache) isBlockSlow(key blockKey) bool {
	failureTime, exists := c.slowBlocks.Peek(key)
	return exists && time.Since(failureTime) < slowBlockLifetime
}
