package listcache

import (
	"container/list"
	"sync"

	"github.com/google/btree"

	"shardwalk/internal/disk/record"
)

// blockKey identifies a block. Nodes that disagree on where it ends still share it.
type blockKey struct {
	bucket record.BucketID
	start  string
}

func (e *entry) getKey() blockKey { return blockKey{e.Bucket, e.Block.Start} }

// entryOverhead is the size of an entry and its index items, and positionSize that of a changefeed.Position.
const entryOverhead, positionSize = 256, 56

func (e *entry) getMemorySize() int64 {
	return e.Block.GetMemorySize() + entryOverhead + positionSize*int64(len(e.Positions))
}

type memoryItem struct {
	key blockKey
	// element's value is a *entry.
	element *list.Element
}

// memoryTier holds blocks up to a size, and evicts the least recently used. It keeps the newest block even
// if that alone is too large, because otherwise each of its pages would walk it again.
type memoryTier struct {
	capacity int64

	mutex   sync.Mutex // guards the fields below
	size    int64
	ordered *btree.BTreeG[memoryItem]
	recency list.List
}

func newMemoryTier(capacity int64) *memoryTier {
	return &memoryTier{capacity: capacity, ordered: btree.NewG(16, func(a, b memoryItem) bool {
		return a.key.bucket < b.key.bucket || a.key.bucket == b.key.bucket && a.key.start < b.key.start
	})}
}

// find returns the entry whose block contains name and starts closest to it, or nil.
func (m *memoryTier) find(bucket record.BucketID, name string) (found *entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ordered.DescendLessOrEqual(memoryItem{key: blockKey{bucket, name}}, func(item memoryItem) bool {
		if candidate := item.element.Value.(*entry); candidate.Bucket == bucket && candidate.Block.Contains(name) {
			found = candidate
			m.recency.MoveToFront(item.element)
		}
		return false
	})
	return found
}

// get returns the entry whose block starts at key, or nil.
func (m *memoryTier) get(key blockKey) *entry {
	if found := m.find(key.bucket, key.start); found != nil && found.Block.Start == key.start {
		return found
	}
	return nil
}

func (m *memoryTier) put(added *entry) {
	if m.capacity == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeLocked(added.getKey())
	m.ordered.ReplaceOrInsert(memoryItem{added.getKey(), m.recency.PushFront(added)})
	for m.size += added.getMemorySize(); m.size > m.capacity && m.recency.Len() > 1; {
		m.removeLocked(m.recency.Back().Value.(*entry).getKey())
	}
}

func (m *memoryTier) removeLocked(key blockKey) {
	if item, exists := m.ordered.Delete(memoryItem{key: key}); exists {
		m.size -= m.recency.Remove(item.element).(*entry).getMemorySize()
	}
}

func (m *memoryTier) clear() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ordered.Clear(false)
	m.recency.Init()
	m.size = 0
}

func (m *memoryTier) getSize() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.size
}
