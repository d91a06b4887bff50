package lister

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/s3/listxml"
)

var decoderPool = sync.Pool{New: func() any { return new(block.Decoder) }}

// decodedBlock is the decoded form of compact content, and the XML of it that several listers share. Its memory
// is reused, so a page must hold a reference until it has been sent.
type decodedBlock struct {
	source *content
	// decoder, block and err are valid after decodeOnce.
	decodeOnce sync.Once
	decoder    *block.Decoder
	block      *block.Block
	err        error

	// decodedBlockCache.mutex guards the fields below.
	renderings     map[listxml.Format]*listxml.Rendering
	referenceCount int
	// countedSize is the decoded block's part of decodedBlockCache.size.
	countedSize int64
	// idleElement is the decoded block's element of decodedBlockCache.idle while it has no reference, which is since releaseTime.
	idleElement *list.Element
	releaseTime time.Time
	// shouldFreeOnRelease is set once no lister is expected to need the decoded block soon.
	shouldFreeOnRelease bool
}

// decodedBlockCache keeps decoded blocks up to a size, and evicts the least recently used of those without a reference.
type decodedBlockCache struct {
	capacity atomic.Int64

	mutex         sync.Mutex // guards the fields below
	decodedBlocks map[*content]*decodedBlock
	idle          list.List
	size          int64
}

func (c *decodedBlockCache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// acquire returns the decoded block of source, and counts the memory that its decoding will need. The caller must release it.
func (c *decodedBlockCache) acquire(source *content) *decodedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.decodedBlocks[source]
	if found == nil {
		if found = (&decodedBlock{source: source}); c.decodedBlocks == nil {
			c.decodedBlocks = map[*content]*decodedBlock{}
		}
		c.decodedBlocks[source] = found
		c.expireLocked()
		c.addSizeLocked(found, source.getDecodingBytes()+int64(len(source.compact)))
	} else if found.idleElement != nil {
		c.idle.Remove(found.idleElement)
	}
	found.referenceCount, found.idleElement, found.shouldFreeOnRelease = found.referenceCount+1, nil, false
	return found
}

// decodeBlock returns the block of an acquired decoded block.
func (c *decodedBlockCache) decodeBlock(held *decodedBlock) (*block.Block, error) {
	held.decodeOnce.Do(func() {
		held.decoder = decoderPool.Get().(*block.Decoder)
		if held.block, held.err = held.source.decode(held.decoder); held.err == nil {
			c.addSize(held, held.block.GetMemorySize()-held.source.getDecodingBytes())
		}
	})
	return held.block, held.err
}

// getRendering returns the shared XML of an acquired decoded block. If there is none, it returns nil unless followerCount is positive.
func (c *decodedBlockCache) getRendering(held *decodedBlock, format listxml.Format, followerCount int) *listxml.Rendering {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if held.renderings[format] == nil && followerCount > 0 {
		if held.renderings == nil {
			held.renderings = map[listxml.Format]*listxml.Rendering{}
		}
		held.renderings[format] = listxml.NewRendering(held.block, format, func(byteCount int64) bool {
			fits := c.addSize(held, byteCount)
			if !fits {
				c.addSize(held, -byteCount)
			}
			return fits
		})
		held.renderings[format].ReaderCount = 1 + followerCount
	}
	return held.renderings[format]
}

// release frees a decoded block that has shouldFreeOnRelease with its last reference, so that its memory is reused while the processor still caches it.
func (c *decodedBlockCache) release(held *decodedBlock, shouldFreeOnRelease bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held.shouldFreeOnRelease = held.shouldFreeOnRelease || shouldFreeOnRelease
	if held.referenceCount--; held.referenceCount == 0 && (held.shouldFreeOnRelease || held.block == nil) {
		c.freeLocked(held)
	} else if held.referenceCount == 0 {
		held.idleElement, held.releaseTime = c.idle.PushFront(held), time.Now()
	}
	c.evictLocked()
}

// addSize reports whether the cache is within its capacity afterwards.
func (c *decodedBlockCache) addSize(held *decodedBlock, byteCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addSizeLocked(held, byteCount)
	return c.size <= c.capacity.Load()
}

func (c *decodedBlockCache) addSizeLocked(held *decodedBlock, byteCount int64) {
	c.size, held.countedSize = c.size+byteCount, held.countedSize+byteCount
	c.evictLocked()
}

func (c *decodedBlockCache) evictLocked() {
	for c.size > c.capacity.Load() && c.idle.Len() > 0 {
		c.freeLocked(c.idle.Remove(c.idle.Back()).(*decodedBlock))
	}
}

// expireLocked frees the decoded blocks that were kept for passes which never came. Their XML would otherwise
// use up the buffers of sendmemory, of which there are fewer than the capacity allows.
func (c *decodedBlockCache) expireLocked() {
	for c.idle.Len() > 0 && time.Since(c.idle.Back().Value.(*decodedBlock).releaseTime) > passTimeout {
		c.freeLocked(c.idle.Remove(c.idle.Back()).(*decodedBlock))
	}
}

func (c *decodedBlockCache) freeLocked(unused *decodedBlock) {
	delete(c.decodedBlocks, unused.source)
	c.size -= unused.countedSize
	for _, rendering := range unused.renderings {
		rendering.Release()
	}
	if unused.decoder != nil {
		decoderPool.Put(unused.decoder)
	}
}
