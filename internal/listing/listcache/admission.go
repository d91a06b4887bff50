package listcache

import (
	"slices"
	"time"

	"shardwalk/internal/cluster/rpc"
)

// inUseAge is how long after its last request a block counts as in use.
const inUseAge = 500 * time.Millisecond

var errOwnerFull = &rpc.Error{Code: 60, Message: "the owner's memory holds only blocks in use"}

// admitBlock reports whether this owner has the block, or can add it without evicting one in use. When an
// owner has memory for only a few blocks, two that are in use would otherwise evict each other on every
// page while other owners are idle (journal/block-size.md).
func (c *Cache) admitBlock(key blockKey) bool {
	if c.keepsCopies || c.memory.get(key) != nil {
		return true
	}
	refreshing := c.ownerRefreshes.ListKeys()
	if slices.Contains(refreshing, key) {
		return true
	}
	blockSize := int64(c.blockRecords * typicalEntryBytes)
	usedSize := c.memory.sumRecentSizes(inUseAge) + int64(len(refreshing))*blockSize
	// A refused block is now on another owner, so it stays refused for as long as it is requested.
	if c.refusals.get(key) == 0 && (usedSize == 0 || usedSize+blockSize <= c.memory.capacity) {
		return true
	}
	c.refusals.add(key)
	c.metrics.refusals.Inc()
	return false
}
