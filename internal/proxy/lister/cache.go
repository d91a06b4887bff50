package lister

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"shardwalk/internal/listing/blockclient"
)

const (
	// initialBlockBytes is the first estimate of the size of a compact block, that of long keys. Most have a quarter of it.
	initialBlockBytes = 1 << 20
	// One lister reads ahead by at most 1/listerShare of the capacity, and all loads in flight take at most 1/loadShare.
	// Pages that wait for their block may start as many loads again.
	listerShare, loadShare = 8, 6
	maxLoads               = 192
	// Readahead without an epoch refreshes a block from maxBasisAge on, so that no page finds that its changes are unknown.
	maxBasisAge = 10 * time.Second

	// evictionSampleSize is the number of blocks among which the one to evict is chosen.
	evictionSampleSize = 64
	// A block that no lister is expected to need ranks like one whose next use is idleFactor times its idle time away.
	idleFactor = 64
	// expectationGrace is how late a lister may be before a block stops waiting for it.
	expectationGrace = 5 * time.Second
)

// blockCache holds the blocks of all views up to a size. It evicts the block whose next use is expected
// last. Evicting the least recently used would discard each block just before the next lister reaches it,
// whenever the listers are further apart than the cache is large (journal/decisions/tools/proxy-speed.md).
type blockCache struct {
	// excessBytes is by how much pinned blocks keep the cache above its capacity.
	excessBytes atomic.Int64

	mutex    sync.Mutex // guards the fields below, and the slots
	capacity int64
	slots    *btree.BTreeG[*slot]
	pivot    slot
	// resident are the slots that hold a block, and hand is the index of the next one that eviction examines.
	resident                             []*slot
	hand, loadCount                      int
	heldBytes, slotBytes, meanBlockBytes int64
}

func newBlockCache(capacity int64) *blockCache {
	return &blockCache{capacity: capacity, slots: btree.NewG(16, isSlotLess), meanBlockBytes: initialBlockBytes}
}

func (c *blockCache) setCapacity(capacity int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity = capacity
	c.evictExcessLocked(nil)
}

func (c *blockCache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldBytes + c.slotBytes
}

// blockLoader returns a fresh block that starts blockRange. stale is the one that target holds, or nil.
type blockLoader func(target *slot, blockRange blockclient.Range, stale *heldBlock) (*heldBlock, error)

// load is one call of a blockLoader. held and err are valid once finished is closed.
type load struct {
	finished chan struct{}
	held     *heldBlock
	err      error
}

func (l *load) wait(ctx context.Context) (*heldBlock, error) {
	select {
	case <-l.finished:
		return l.held, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// countRequest pins target. It returns its block, or nil, and its recent requests, this one included.
func (c *blockCache) countRequest(target *slot, now time.Time) (held *heldBlock, requestCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.useTime, target.pinCount = now, target.pinCount+1
	return target.held, target.requests.add(now)
}

// findHeld returns the held block that contains name, and pins its slot, or returns nil.
func (c *blockCache) findHeld(key viewKey, name string) *heldBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.findSlotLocked(key, name); found != nil && found.held != nil {
		found.pinCount++
		return found.held
	}
	return nil
}

func (c *blockCache) unpinSlots(pinned []*slot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, target := range pinned {
		target.pinCount--
	}
	c.evictExcessLocked(nil)
}

func (c *blockCache) getLoadLimitLocked() int {
	return min(maxLoads, 1+int(c.capacity/c.meanBlockBytes)/loadShare)
}

// getOrLoad returns the block of target if its block epoch is at least epoch, and otherwise the slot's load, or neither if loads or pinned blocks take too much memory.
func (c *blockCache) getOrLoad(target *slot, epoch uint64, loader blockLoader) (*heldBlock, *load) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.held != nil && target.held.blockEpoch >= epoch {
		return target.held, nil
	}
	if target.load == nil && (c.loadCount >= 2*c.getLoadLimitLocked() || c.excessBytes.Load() > c.capacity/loadShare && len(c.resident) > 1) {
		return nil, nil
	}
	return nil, c.startLoadLocked(target, loader)
}

func (c *blockCache) startLoadLocked(target *slot, loader blockLoader) *load {
	if target.load == nil {
		started, blockRange, stale := &load{finished: make(chan struct{})}, target.Range, target.held
		target.load = started
		c.loadCount++
		go func() {
			started.held, started.err = loader(target, blockRange, stale)
			c.finishLoad(target, started.held)
			close(started.finished)
		}()
	}
	return target.load
}

// finishLoad takes nil for a load that failed.
func (c *blockCache) finishLoad(target *slot, loaded *heldBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.load = nil
	c.loadCount--
	if loaded != nil && !target.isRemoved {
		c.meanBlockBytes += (loaded.getMemorySize() - c.meanBlockBytes) / 8
		target.End, target.useTime = loaded.GetBlock().End, time.Now()
		c.storeLocked(loaded)
	}
}

// loadAhead starts the loads of plan and advances it. It reports whether the plan has reached a gap between slots.
func (c *blockCache) loadAhead(key viewKey, plan *readahead, loader blockLoader) (hasGap bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	capacityBlocks, expectedTime := int(c.capacity/c.meanBlockBytes), time.Now()
	plan.blockCount = min(plan.blockCount, 1+capacityBlocks/listerShare)
	plan.start = c.visitSlotsLocked(key, plan.start, plan.end, func(next *slot) bool {
		if c.loadCount >= c.getLoadLimitLocked() {
			plan.blockCount = 0
		}
		if plan.blockCount == 0 {
			return false
		}
		expectedTime, plan.blockCount = expectedTime.Add(plan.blockInterval), plan.blockCount-1
		next.expectedTime = expectedTime
		if held := next.held; held == nil || held.blockEpoch < plan.epoch || plan.epoch == 0 && time.Since(held.refreshTime) > maxBasisAge {
			c.startLoadLocked(next, loader)
		}
		return true
	})
	return plan.blockCount > 0 && plan.start < plan.end
}

// setNextUseTime records when the block of target will be needed next. The zero time means never.
func (c *blockCache) setNextUseTime(target *slot, expectedTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.expectedTime = expectedTime
}

// update stores a successor of a held block, unless its slot has meanwhile received a better one.
func (c *blockCache) update(successor *heldBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := successor.slot.held; current != nil && current.blockEpoch <= successor.blockEpoch &&
		!current.refreshTime.After(successor.refreshTime) && successor.slot.End == successor.GetBlock().End {
		c.storeLocked(successor)
	}
}

// discard removes a block that cannot be used, unless its slot has meanwhile received a later one.
func (c *blockCache) discard(unusable *heldBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := unusable.slot.held; current != nil && !current.refreshTime.After(unusable.refreshTime) {
		c.evictLocked(unusable.slot)
	}
}

func (c *blockCache) storeLocked(stored *heldBlock) {
	target := stored.slot
	if target.held != nil {
		c.heldBytes -= target.held.getMemorySize()
	} else {
		target.residentIndex, c.resident = len(c.resident), append(c.resident, target)
	}
	target.held, c.heldBytes = stored, c.heldBytes+stored.getMemorySize()
	// The new block stays even if it alone is too large, because otherwise each of its pages would fetch it again.
	c.evictExcessLocked(target)
}

func (c *blockCache) evictExcessLocked(exempt *slot) {
	for c.heldBytes+c.slotBytes > c.capacity && len(c.resident) > 1 {
		victim := c.selectVictimLocked(exempt)
		if victim == nil {
			break
		}
		c.evictLocked(victim)
	}
	c.excessBytes.Store(max(0, c.heldBytes+c.slotBytes-c.capacity))
}

func (c *blockCache) evictLocked(target *slot) {
	last := c.resident[len(c.resident)-1]
	c.resident[target.residentIndex], last.residentIndex = last, target.residentIndex
	c.resident = c.resident[:len(c.resident)-1]
	target.held, c.heldBytes = nil, c.heldBytes-target.held.getMemorySize()
}

// selectVictimLocked returns nil if all blocks but that of exempt are pinned.
func (c *blockCache) selectVictimLocked(exempt *slot) (victim *slot) {
	now := time.Now()
	var victimDistance time.Duration
	for count := 0; count < len(c.resident) && (count < evictionSampleSize || victim == nil); count++ {
		c.hand = (c.hand + 1) % len(c.resident)
		candidate := c.resident[c.hand]
		if distance := candidate.estimateNextUse(now); candidate != exempt && candidate.pinCount == 0 && (victim == nil || distance > victimDistance) {
			victim, victimDistance = candidate, distance
		}
	}
	return victim
}

// estimateNextUse returns the time from now until the slot's block is needed.
func (s *slot) estimateNextUse(now time.Time) time.Duration {
	if distance := s.expectedTime.Sub(now); distance > -expectationGrace {
		return max(0, distance)
	}
	return idleFactor * min(now.Sub(s.useTime), 24*time.Hour)
}
