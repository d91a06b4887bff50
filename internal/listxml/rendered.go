package listxml

import (
	"sync"

	"shardwalk/internal/block"
)

// renderedRuns is a ring of about 32 MB of rendered runs in the default format, keyed by their address in a block.
var renderedRuns struct {
	mutex   sync.Mutex
	indexes map[*byte]int
	next    int
	slots   [3400]struct {
		identity *byte
		text     []byte
	}
}

// AddRun adds the run that starts at the current entry of source, and leaves source at its last entry.
func (p *Page) AddRun(source *block.Iterator, identity *byte, entryCount int, rest []byte) {
	cache := &renderedRuns
	isDefault := p.format == Format{}
	cache.mutex.Lock()
	index, exists := cache.indexes[identity]
	if exists && isDefault {
		p.body = append(p.body, cache.slots[index].text...)
		cache.mutex.Unlock()
		source.SkipRun(rest)
		return
	}
	cache.mutex.Unlock()
	start := len(p.body)
	p.AddObject(source)
	for range entryCount - 1 {
		source.Next()
		p.AddObject(source)
	}
	if !isDefault {
		return
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.indexes == nil {
		cache.indexes = map[*byte]int{}
	}
	slot := &cache.slots[cache.next]
	if cache.indexes[slot.identity] == cache.next {
		delete(cache.indexes, slot.identity)
	}
	slot.identity, slot.text = identity, append(slot.text[:0], p.body[start:]...)
	cache.indexes[identity], cache.next = cache.next, (cache.next+1)%len(cache.slots)
}
