package object

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"shardwalk/internal/record"
)

// headerCache keeps the decoded headers of multipart objects, which have 13 bytes and a checksum for each part.
// A write id has exactly one header, so an entry never becomes wrong. It only stops matching the record that a
// quorum read returns. The cache holds no set, disk or shard, so moves and healing do not concern it.
type headerCache struct {
	capacityBytes int

	mutex     sync.Mutex // guards the fields below
	entries   *simplelru.LRU[record.Key, *cachedHeader]
	usedBytes int
}

// cachedHeader is immutable.
type cachedHeader struct {
	version   record.Version
	header    payloadHeader
	byteCount int
}

func newHeaderCache(capacityBytes int) *headerCache {
	cache := &headerCache{capacityBytes: capacityBytes}
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ record.Key, evicted *cachedHeader) { // It fails only for a size below 1.
		cache.usedBytes -= evicted.byteCount
	})
	return cache
}

// get returns nil if key has no entry.
func (c *headerCache) get(key record.Key) *cachedHeader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, _ := c.entries.Get(key)
	return entry
}

// add stores the header of read, unless it has a single part or exceeds the capacity.
func (c *headerCache) add(read *payload) {
	if len(read.header.segments) < 2 {
		return
	}
	entry := &cachedHeader{version: read.stored.Version, header: read.header, byteCount: estimateCachedBytes(read.key, &read.header)}
	if entry.byteCount > c.capacityBytes {
		return
	}
	entry.header = entry.copyHeader()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(read.key)
	c.entries.Add(read.key, entry)
	for c.usedBytes += entry.byteCount; c.usedBytes > c.capacityBytes; {
		c.entries.RemoveOldest()
	}
}

func (c *headerCache) remove(key record.Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
}

// copyHeader copies the metadata, which callers receive in Info. Readers share the segments, and never change them.
func (h *cachedHeader) copyHeader() payloadHeader {
	copied := h.header
	copied.metadata = slices.Clone(copied.metadata)
	return copied
}

func estimateCachedBytes(key record.Key, header *payloadHeader) int {
	const overheadBytes = 512 // The entry, its list element and its map slot.
	byteCount := overheadBytes + len(key) + len(header.uploadID) + len(header.checksum.Value) + len(header.partDigests) +
		len(header.segments)*int(unsafe.Sizeof(segment{}))
	for _, field := range header.metadata {
		byteCount += int(unsafe.Sizeof(field)) + len(field.Name) + len(field.Value)
	}
	return byteCount
}
