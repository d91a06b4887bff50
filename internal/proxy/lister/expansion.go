package lister

import (
	"container/list"
	"sync"

	"shardwalk/internal/listing/block"
	"shardwalk/internal/s3/listxml"
)

var decoderPool = sync.Pool{New: func() any { return new(block.Decoder) }}

// expansion is the decoded form of compact content, and the XML of it that several listers share. Its memory
// is reused, so a page must hold a reference until it has been sent.
type expansion struct {
	source *content
	// decoder, block and err are valid after decodeOnce.
	decodeOnce sync.Once
	decoder    *block.Decoder
	block      *block.Block
	err        error

	// expansionCache.mutex guards the fields below.
	renderings     map[listxml.Format]*listxml.Rendering
	referenceCount int
	// countedSize is the expansion's part of expansionCache.size.
	countedSize int64
	// idleElement is the expansion's element of expansionCache.idle while it has no reference.
	idleElement *list.Element
	// isSpent is set once no lister is expected to need the expansion soon.
	isSpent bool
}

// expansionCache keeps expansions up to a size, and evicts the least recently used of those without a reference.
type expansionCache struct {
	capacity int64

	mutex      sync.Mutex // guards the fields below
	expansions map[*content]*expansion
	idle       list.List
	size       int64
}

func (c *expansionCache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// acquire returns the expansion of source, with either its block or its err set. The caller must release it.
func (c *expansionCache) acquire(source *content) *expansion {
	c.mutex.Lock()
	found := c.expansions[source]
	if found == nil {
		if found = (&expansion{source: source}); c.expansions == nil {
			c.expansions = map[*content]*expansion{}
		}
		c.expansions[source] = found
	} else if found.idleElement != nil {
		c.idle.Remove(found.idleElement)
	}
	found.referenceCount, found.idleElement, found.isSpent = found.referenceCount+1, nil, false
	c.mutex.Unlock()
	found.decodeOnce.Do(func() {
		found.decoder = decoderPool.Get().(*block.Decoder)
		found.block, found.err = source.decode(found.decoder)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.updateSizeLocked(found)
		c.evictLocked()
	})
	return found
}

// getRendering returns the shared XML of an acquired expansion. If there is none, it returns nil unless creates is set.
func (c *expansionCache) getRendering(held *expansion, format listxml.Format, creates bool) *listxml.Rendering {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Pages that stalled clients have not received keep their expansions, which must then not grow.
	if held.renderings[format] == nil && creates && c.size <= c.capacity {
		if held.renderings == nil {
			held.renderings = map[listxml.Format]*listxml.Rendering{}
		}
		held.renderings[format] = listxml.NewRendering(held.block, format)
	}
	return held.renderings[format]
}

// release frees a spent expansion with its last reference, so that its memory is reused while the processor still caches it.
func (c *expansionCache) release(held *expansion, isSpent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateSizeLocked(held)
	held.isSpent = held.isSpent || isSpent || held.err != nil
	if held.referenceCount--; held.referenceCount == 0 && held.isSpent {
		c.freeLocked(held)
	} else if held.referenceCount == 0 {
		held.idleElement = c.idle.PushFront(held)
	}
	c.evictLocked()
}

func (c *expansionCache) updateSizeLocked(held *expansion) {
	var size int64
	if held.err == nil {
		size = held.block.GetMemorySize() + int64(len(held.source.compact))
	}
	for _, rendering := range held.renderings {
		size += rendering.GetMemorySize()
	}
	c.size, held.countedSize = c.size+size-held.countedSize, size
}

func (c *expansionCache) evictLocked() {
	for c.size > c.capacity && c.idle.Len() > 0 {
		c.freeLocked(c.idle.Remove(c.idle.Back()).(*expansion))
	}
}

func (c *expansionCache) freeLocked(unused *expansion) {
	delete(c.expansions, unused.source)
	c.size -= unused.countedSize
	for _, rendering := range unused.renderings {
		rendering.Release()
	}
	decoderPool.Put(unused.decoder)
}
