package listcache

import (
	"errors"
	"time"
)

// lateBlockLifetime outlasts the fetch that a page has waited for.
const lateBlockLifetime = 15 * time.Second

// ErrBlockLate means that a recent page has waited for the same block in vain. The caller walks instead.
var ErrBlockLate = errors.New("the block has recently timed out")

// SkipLateBlock makes Get fail at once for the block at which it last failed for query, until that block arrives or
// lateBlockLifetime ends. Its owners may lack a quorum, and each of its pages would then wait for the whole timeout.
func (c *Cache) SkipLateBlock(query *Query) {
	if query.failedBlock != nil {
		c.lateBlocks.Add(*query.failedBlock, time.Now())
	}
}

func (c *Cache) isBlockLate(key blockKey) bool {
	failureTime, exists := c.lateBlocks.Peek(key)
	return exists && time.Since(failureTime) < lateBlockLifetime
}
