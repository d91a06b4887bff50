package listxml

import (
	"container/list"
	"sync"
	"time"

	"shardwalk/internal/block"
)

const (
	// A RenderingCache renders blocks while at least minRepeatShare of the recent pages repeat the objects of another.
	// Below that, the XML would mostly be written to main memory for one reader, where a page's own stays in the CPU's cache.
	minRepeatShare = 0.4
	// repeatShareWeight is the weight of each page in that moving average.
	repeatShareWeight = 1.0 / 64
	// renderingLifetime is the least time for which an unused block is kept while there is room.
	renderingLifetime = time.Second
)

// RenderingCache shares the XML of blocks among passes that are close to each other, for a server that does not
// know where its passes are. It remembers the blocks whose XML would fit, and so measures what sharing gains
// even while it renders nothing. It is safe for concurrent use.
type RenderingCache struct {
	capacity int64

	mutex   sync.Mutex // guards the fields below, and those of the entries
	entries map[renderingKey]*cachedRendering
	// idle has the entries without a reference, most recently used first.
	idle        list.List
	size        int64
	repeatShare float64
	// hasExpiryTimer is set while a call of expireEntries is scheduled.
	hasExpiryTimer bool
}

type renderingKey struct {
	source *block.Block
	format Format
}

type cachedRendering struct {
	key renderingKey
	// rendering is nil unless sharing has paid when a page entered the block.
	rendering *Rendering
	// countedSize is the entry's part of RenderingCache.size: the block, and the greater of its estimated and its actual XML.
	// spareSize is the part of that which the XML has not used.
	countedSize, spareSize int64
	// endIndex follows the last object that a page has had.
	endIndex       int
	referenceCount int
	// idleElement and releaseTime are valid while referenceCount is zero.
	idleElement *list.Element
	releaseTime time.Time
}

// NewRenderingCache returns a cache that retains at most capacityBytes.
func NewRenderingCache(capacityBytes int64) *RenderingCache {
	return &RenderingCache{capacity: capacityBytes, entries: map[renderingKey]*cachedRendering{}}
}

// UseCache makes AddObjects take its XML from cache where that pays. The page must be finished with FinishPieces.
func (p *Page) UseCache(cache *RenderingCache) { p.cache = cache }

// addCached is AddObjects without a copy. It adds nothing if it returns false.
func (p *Page) addCached(source *block.Block, firstIndex, count int) bool {
	entry, rendering := p.cache.acquire(renderingKey{source, p.format}, firstIndex, count)
	if entry == nil {
		return false
	}
	p.cachedRenderings = append(p.cachedRenderings, entry)
	return p.AddRendered(rendering, firstIndex, count)
}

// acquire records that a page has count objects from firstIndex on. Unless it returns nil, the caller must release the entry.
func (c *RenderingCache) acquire(key renderingKey, firstIndex, count int) (*cachedRendering, *Rendering) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if c.repeatShare -= repeatShareWeight * c.repeatShare; entry != nil && firstIndex < entry.endIndex {
		c.repeatShare += repeatShareWeight
	}
	if entry == nil {
		entry = &cachedRendering{key: key, spareSize: estimateXMLSize(key.source, key.source.Count())}
		if !c.growLocked(entry, entry.spareSize+key.source.GetMemorySize()) {
			return nil, nil
		}
		c.entries[key] = entry
	} else if entry.referenceCount == 0 {
		c.idle.Remove(entry.idleElement)
	}
	entry.referenceCount, entry.endIndex = entry.referenceCount+1, max(entry.endIndex, firstIndex+count)
	// A rendering starts at the first object, so a page in the middle of a block would render more than it needs.
	if entry.rendering == nil && firstIndex == 0 && c.repeatShare >= minRepeatShare {
		entry.rendering = NewRendering(key.source, key.format, func(byteCount int64) bool { return c.reserveBytes(entry, byteCount) })
	}
	if entry.rendering == nil {
		c.releaseLocked(entry)
		return nil, nil
	}
	return entry, entry.rendering
}

// reserveBytes takes an entry that has a reference.
func (c *RenderingCache) reserveBytes(entry *cachedRendering, byteCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.growLocked(entry, max(0, byteCount-entry.spareSize)) {
		return false
	}
	entry.spareSize = max(0, entry.spareSize-byteCount)
	return true
}

// growLocked adds byteCount to an entry that is not idle, if the eviction of idle ones makes room for it.
func (c *RenderingCache) growLocked(entry *cachedRendering, byteCount int64) bool {
	for c.size+byteCount > c.capacity {
		if c.idle.Len() == 0 {
			return false
		}
		c.evictOldestLocked()
	}
	c.size, entry.countedSize = c.size+byteCount, entry.countedSize+byteCount
	return true
}

func (c *RenderingCache) evictOldestLocked() {
	oldest := c.idle.Remove(c.idle.Back()).(*cachedRendering)
	delete(c.entries, oldest.key)
	if c.size -= oldest.countedSize; oldest.rendering != nil {
		oldest.rendering.Release()
	}
}

func (c *RenderingCache) release(entry *cachedRendering) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseLocked(entry)
}

func (c *RenderingCache) releaseLocked(entry *cachedRendering) {
	if entry.referenceCount--; entry.referenceCount == 0 {
		entry.idleElement, entry.releaseTime = c.idle.PushFront(entry), time.Now()
		c.scheduleExpiryLocked()
	}
}

func (c *RenderingCache) scheduleExpiryLocked() {
	if !c.hasExpiryTimer && c.idle.Len() > 0 {
		c.hasExpiryTimer = true
		time.AfterFunc(renderingLifetime, c.expireEntries)
	}
}

func (c *RenderingCache) expireEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.idle.Len() > 0 && time.Since(c.idle.Back().Value.(*cachedRendering).releaseTime) >= renderingLifetime {
		c.evictOldestLocked()
	}
	c.hasExpiryTimer = false
	c.scheduleExpiryLocked()
}
