package disk

import (
	"sync/atomic"

	"shardwalk/internal/disk/keyfilter"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

const (
	// A filter may take the disk's share of the cache size, or minFilterLimitBytes if that is more.
	minFilterLimitBytes = 20 << 20
	// A build scans every key, at about 1/256 of the cost of a busy node's lookup each.
	keysScannedPerLookup = 256
)

// keyFilter is a filter and the state of its build.
type keyFilter struct {
	*keyfilter.Filter
	// isComplete is set once the filter has every key that the disk had when its build began.
	isComplete atomic.Bool
}

// keyFilters lets the committer skip the index lookup for a new key, which costs a memtable search and a
// filter block for each level. The filter is in memory only, and is built in the background at each start, and
// again whenever fruitless lookups have cost as much as a build and a new filter would save them.
type keyFilters struct {
	// Invariant: current, if not nil, has every key that has a record.
	current, building *keyFilter
	// missCount counts the lookups that found no record since the last build.
	missCount uint64
}

// isAbsent reports whether key certainly has no record.
func (f *keyFilters) isAbsent(key record.Key) bool {
	return f.current != nil && f.current.IsAbsent(string(key))
}

func (f *keyFilters) add(key record.Key) {
	for _, filter := range [...]*keyFilter{f.current, f.building} {
		if filter != nil {
			filter.Add(string(key))
		}
	}
}

// getCacheShare returns the disk's part of the size of the node's cache.
func (d *Disk) getCacheShare() int64 { return d.options.CacheBytes / int64(len(d.options.Paths)) }

func (d *Disk) getMaxFilterBytes() int64 { return max(d.getCacheShare(), minFilterLimitBytes) }

func (d *Disk) newKeyFilter(keyCount uint64) *keyFilter {
	return &keyFilter{Filter: keyfilter.New(keyCount, d.getMaxFilterBytes())}
}

// refresh adopts a finished build or starts a new one. It runs between batches, so each key is either
// visible to the build's scan or passed to add later.
func (f *keyFilters) refresh(d *Disk, keyCount uint64) {
	switch {
	case f.building != nil:
		if f.building.isComplete.Load() {
			*f = keyFilters{current: f.building}
		}
	case f.missCount > max(keyCount/keysScannedPerLookup, 256) && (f.current == nil || f.current.IsWorthRebuilding(keyCount, d.getMaxFilterBytes())):
		built := d.newKeyFilter(keyCount)
		f.building = built
		d.users.Go(func() {
			pacer := d.newScanPacer()
			defer pacer.Finish()
			err := d.scanKeyspace(keyspace.Record, nil, func(key, _ []byte) bool {
				built.AddExisting(key)
				return pacer.admitRecord()
			})
			built.isComplete.Store(err == nil)
		})
	}
}
