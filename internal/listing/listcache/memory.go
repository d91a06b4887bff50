package listcache

import (
	"cmp"
	"container/list"
	"sync"

	"github.com/google/btree"

	"shardwalk/internal/listing/boundary"
	"shardwalk/internal/record"
)

// blockKey identifies a block. Nodes that disagree on where it ends still share it.
type blockKey struct {
	scope
	start string
}

// scope identifies the entries that can stand in for each other.
type scope struct {
	bucket     record.BucketID
	cachedWalk cachedWalkKind
}

func (k *blockKey) isLess(other *blockKey) bool {
	if k.scope == other.scope {
		return k.start < other.start
	}
	return cmp.Or(cmp.Compare(k.bucket, other.bucket), k.cachedWalk.compare(other.cachedWalk)) < 0
}

func getSpanKey(span boundary.Span) blockKey { return blockKey{scope{bucket: span.Bucket}, span.Start} }

func (e *entry) getKey() blockKey { return blockKey{scope{e.Bucket, e.cachedWalk}, e.Block.Start} }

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
	// isCurrent is false for the entries that no lookup may return.
	isCurrent func(*entry) bool

	mutex   sync.Mutex // guards the fields below
	size    int64
	ordered *btree.BTreeG[memoryItem]
	recency list.List
}

func newMemoryTier(capacity int64) *memoryTier {
	return &memoryTier{
		capacity: capacity, isCurrent: func(*entry) bool { return true },
		ordered: btree.NewG(16, func(a, b memoryItem) bool { return a.key.isLess(&b.key) }),
	}
}

// find is findInScope for the shared blocks of bucket.
func (m *memoryTier) find(bucket record.BucketID, name string) *entry {
	return m.findInScope(scope{bucket: bucket}, name)
}

// findInScope returns the entry whose block starts closest before name, if it contains name, or else nil.
func (m *memoryTier) findInScope(searched scope, name string) (found *entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ordered.DescendLessOrEqual(memoryItem{key: blockKey{searched, name}}, func(item memoryItem) bool {
		if candidate := item.element.Value.(*entry); item.key.scope == searched && candidate.Block.Contains(name) && m.isCurrent(candidate) {
			found = candidate
			m.recency.MoveToFront(item.element)
		}
		return false
	})
	return found
}

// get returns the entry whose block starts at key, or nil.
func (m *memoryTier) get(key blockKey) *entry {
	if found := m.findInScope(key.scope, key.start); found != nil && found.Block.Start == key.start {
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
	m.putLocked(added)
}

// update replaces the entry with the key of refreshed, unless there is none or it is more recent.
func (m *memoryTier) update(refreshed *entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if item, exists := m.ordered.Get(memoryItem{key: refreshed.getKey()}); exists {
		if current := item.element.Value.(*entry); current.BlockEpoch <= refreshed.BlockEpoch && !current.refreshTime.After(refreshed.refreshTime) {
			m.putLocked(refreshed)
		}
	}
}

func (m *memoryTier) remove(key blockKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeLocked(key)
}

func (m *memoryTier) putLocked(added *entry) {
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

// getMeanBlockSize returns the mean size of the entries, or minSize if that is greater.
func (m *memoryTier) getMeanBlockSize(minSize int64) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(minSize, m.size/int64(max(1, m.recency.Len())))
}
