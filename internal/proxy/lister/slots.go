package lister

import (
	"cmp"
	"time"

	"shardwalk/internal/listing/blockclient"
)

const (
	// slotOverhead is the size of a slot without its names.
	slotOverhead = 256
	// Slots without a block are removed once all slots take 1/slotShare of the capacity, and at least minSlotBytes.
	slotShare    = 16
	minSlotBytes = 1 << 20
)

// slot is the range of one block, whether or not the block is held. The slots of a view do not overlap, and
// may have gaps. blockCache.mutex guards all fields but key and Start.
type slot struct {
	key viewKey
	// The End of the range decreases if a block ends earlier. While a block is held, the range is that block's.
	blockclient.Range
	held *heldBlock
	load *load
	// isRemoved is set once the cache no longer has the slot.
	isRemoved bool

	// pinCount is the number of pages that use the slot. Evicting its block would free nothing.
	pinCount int
	requests requestCount
	// useTime is that of the last request, and expectedTime when a lister is expected to need the block next.
	useTime, expectedTime time.Time
	// residentIndex is the slot's index in blockCache.resident while it holds a block.
	residentIndex int
}

func isSlotLess(a, b *slot) bool {
	if a.key == b.key {
		return a.Start < b.Start
	}
	return cmp.Or(cmp.Compare(a.key.bucket, b.key.bucket), cmp.Compare(a.key.prefix, b.key.prefix), cmp.Compare(a.key.lineageID, b.key.lineageID)) < 0
}

func (s *slot) getMemorySize() int64 { return int64(slotOverhead + 2*len(s.Start)) }

// getPivotLocked returns a slot to search with, valid until the next call.
func (c *blockCache) getPivotLocked(key viewKey, name string) *slot {
	c.pivot.key, c.pivot.Start = key, name
	return &c.pivot
}

// findSlot returns the slot that contains name, or nil.
func (c *blockCache) findSlot(key viewKey, name string) *slot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findSlotLocked(key, name)
}

func (c *blockCache) findSlotLocked(key viewKey, name string) (found *slot) {
	c.slots.DescendLessOrEqual(c.getPivotLocked(key, name), func(candidate *slot) bool {
		if candidate.key == key && name < candidate.End {
			found = candidate
		}
		return false
	})
	return found
}

// findGapEnd returns the first start of a slot that is after name, or end if that is less.
func (c *blockCache) findGapEnd(key viewKey, name, end string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findGapEndLocked(key, name, end)
}

func (c *blockCache) findGapEndLocked(key viewKey, name, end string) string {
	c.slots.AscendGreaterOrEqual(c.getPivotLocked(key, name), func(next *slot) bool {
		if next.key == key && next.Start > name {
			end = min(end, next.Start)
		}
		return next.key == key && next.Start == name
	})
	return end
}

// addSlots fills the gaps that ranges cover, and returns the slot of name, which one of ranges contains.
func (c *blockCache) addSlots(key viewKey, ranges []blockclient.Range, name string) *slot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slotBytes > max(c.capacity/slotShare, minSlotBytes) {
		c.removeEmptySlotsLocked()
	}
	for _, next := range ranges {
		for position := next.Start; position < next.End; {
			current := c.findSlotLocked(key, position)
			if current == nil {
				current = &slot{key: key, Range: blockclient.Range{Start: position, End: c.findGapEndLocked(key, position, next.End), Owners: next.Owners}}
				c.slots.ReplaceOrInsert(current)
				c.slotBytes += current.getMemorySize()
			}
			position = current.End
		}
	}
	return c.findSlotLocked(key, name)
}

func (c *blockCache) removeEmptySlotsLocked() {
	var empty []*slot
	c.slots.Ascend(func(candidate *slot) bool {
		if candidate.held == nil && candidate.load == nil {
			empty = append(empty, candidate)
		}
		return true
	})
	for _, removed := range empty {
		c.slots.Delete(removed)
		removed.isRemoved, c.slotBytes = true, c.slotBytes-removed.getMemorySize()
	}
}

// visitSlotsLocked calls visit for the consecutive slots that overlap [start, end), until it returns false or
// a gap follows. It returns the end of the last slot for which visit returned true, or start.
func (c *blockCache) visitSlotsLocked(key viewKey, start, end string, visit func(*slot) bool) (position string) {
	position = start
	if first := c.findSlotLocked(key, start); first != nil {
		c.slots.AscendGreaterOrEqual(first, func(next *slot) bool {
			if position >= end || next.key != key || next.Start > position || !visit(next) {
				return false
			}
			position = next.End
			return true
		})
	}
	return position
}

// countSlots returns the number of slots that cover [start, end), or limit if it is higher. A gap counts as one.
func (c *blockCache) countSlots(key viewKey, start, end string, limit int) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.visitSlotsLocked(key, start, end, func(*slot) bool { count++; return count < limit }) < end {
		count++
	}
	return min(count, limit)
}
