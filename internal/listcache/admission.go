package listcache

import (
	"slices"

	"shardwalk/internal/rpc"
)

var errOwnerFull = &rpc.Error{Code: 60, Message: "the owner's memory holds only blocks in use"}

// admitBlock reports whether this owner has the block, or can add it without evicting one in use. When an
// owner has memory for only a few blocks, two that are in use would otherwise evict each other on every
// page while other owners are idle (journal/block-size.md).
func (c *Cache) admitBlock(key blockKey) bool {
	if c.keepsCopies {
		return true
	}
	if local := c.memory.get(key); local != nil {
		if local.isCopy {
			owned := *local
			owned.isCopy = false
			c.memory.put(&owned)
		}
		return true
	}
	refreshing := c.ownerRefreshes.ListKeys()
	if slices.Contains(refreshing, key) {
		return true
	}
	// A refused block is now on another owner, so it stays refused for as long as it is requested.
	if c.refusals.get(key) == 0 && c.hasSpace(len(refreshing), func(used *entry) bool { return used.isCopy }) {
		return true
	}
	c.refusals.add(key)
	c.metrics.refusals.Inc()
	return false
}

// admitCopy reports whether a gateway with memory for only a few blocks copies the block that a lister enters.
// The copy may replace one that the lister has just left or has yet to reach. The gateway's last lister thus
// catches up with the others, which then share its copies.
func (c *Cache) admitCopy(key blockKey) bool {
	copying := c.copyRefreshes.ListKeys()
	return c.memory.capacity > 0 && (slices.Contains(copying, key) || c.hasSpace(len(copying)+len(c.ownerRefreshes.ListKeys()), func(used *entry) bool {
		return used.isCopy && used.Bucket == key.bucket && used.Block.End >= key.start
	}))
}

// hasSpace reports whether one more block fits beside those in use and pendingCount others.
func (c *Cache) hasSpace(pendingCount int, isReplaceable func(*entry) bool) bool {
	blockSize := int64(c.blockRecords * typicalEntryBytes)
	usedSize := c.memory.sumSizesInUse(isReplaceable) + int64(pendingCount)*blockSize
	return usedSize == 0 || usedSize+blockSize <= c.memory.capacity
}
