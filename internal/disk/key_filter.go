package disk

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

const (
	// filterBitsPerKey leaves room for growth: a new filter has under 1% false positives.
	filterBitsPerKey = 20
	// A filter is sized for at least minFilterKeys.
	minFilterKeys = 1 << 16
	// A filter may take the disk's share of the cache size, or minFilterLimitBytes if that is more. A disk for which
	// that is less than minFilterBitsPerKey has none.
	minFilterLimitBytes = 20 << 20
	minFilterBitsPerKey = 8
	// A build scans every key, at about 1/256 of the cost of a busy node's lookup each.
	keysScannedPerLookup = 256
)

// keyFilter is a Bloom filter whose bits for one key share a word, so a test costs one cache miss.
type keyFilter struct {
	words []atomic.Uint64
	// isComplete is set once the filter has every key that the disk had when its build began.
	isComplete atomic.Bool
}

func (f *keyFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
	return &f.words[(hash>>32)*uint64(len(f.words))>>32], mask
}

func (f *keyFilter) add(hash uint64) {
	word, mask := f.locate(hash)
	word.Or(mask)
}

// keyFilters lets the committer skip the index lookup for a new key, which costs a memtable search and a
// filter block for each level. The filter is in memory only, and is built in the background
// at each start, and again whenever fruitless lookups have cost as much as a build.
type keyFilters struct {
	// Invariant: current, if not nil, has every key that has a record.
	current, building *keyFilter
	// missCount counts the lookups that found no record since the last build.
	missCount uint64
}

// isAbsent reports whether key certainly has no record.
func (f *keyFilters) isAbsent(key record.Key) bool {
	if f.current == nil {
		return false
	}
	word, mask := f.current.locate(xxh3.HashString(string(key)))
	return word.Load()&mask != mask
}

func (f *keyFilters) add(key record.Key) {
	hash := xxh3.HashString(string(key))
	for _, filter := range [...]*keyFilter{f.current, f.building} {
		if filter != nil {
			filter.add(hash)
		}
	}
}

// getCacheShare returns the disk's part of the size of the node's cache.
func (d *Disk) getCacheShare() int64 { return d.options.CacheBytes / int64(len(d.options.Paths)) }

func (d *Disk) getMaxFilterBits() uint64 {
	return 8 * uint64(max(d.getCacheShare(), minFilterLimitBytes))
}

func (d *Disk) fitsKeyFilter(keyCount uint64) bool {
	return keyCount*minFilterBitsPerKey <= d.getMaxFilterBits()
}

// newKeyFilter returns an empty filter, or nil if keyCount is too high for one.
func (d *Disk) newKeyFilter(keyCount uint64) *keyFilter {
	if !d.fitsKeyFilter(keyCount) {
		return nil
	}
	return &keyFilter{words: make([]atomic.Uint64, min(max(keyCount, minFilterKeys)*filterBitsPerKey, d.getMaxFilterBits())/64)}
}

// refresh adopts a finished build or starts a new one. It runs between batches, so each key is either
// visible to the build's scan or passed to add later.
func (f *keyFilters) refresh(d *Disk, keyCount uint64) {
	switch {
	case f.building != nil:
		if f.building.isComplete.Load() {
			*f = keyFilters{current: f.building}
		}
	case !d.fitsKeyFilter(keyCount):
		f.current = nil
	case f.missCount > max(keyCount/keysScannedPerLookup, 256):
		built := d.newKeyFilter(keyCount)
		f.building = built
		d.users.Go(func() {
			err := d.scanKeyspace(keyspaceRecord, nil, func(key, _ []byte) bool {
				built.add(xxh3.Hash(key))
				return d.guard.ctx.Err() == nil
			})
			built.isComplete.Store(err == nil)
		})
	}
}
