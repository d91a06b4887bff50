package disk

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

const (
	// A lookup that takes slowLookupTime has probably waited for the drive. The rest of its batch then runs in parallel.
	slowLookupTime     = 200 * time.Microsecond
	maxParallelLookups = 16
)

// prefetchRecords caches the records that mutations will read. With an index larger than memory, a committer that read
// them one after another would commit one overwrite or delete for each round trip to the drive (journal/decisions/disks/density.md).
func (b *batch) prefetchRecords(mutations []mutation) error {
	var keys []record.Key
	for index, isSlow := 0, false; index < len(mutations) && len(mutations) > 2; index++ {
		key := mutations[index].key
		if key == "" || b.filters.isAbsent(key) {
			continue
		} else if _, isCached := b.records[key]; isCached {
			continue
		} else if isSlow {
			keys = append(keys, key)
			continue
		}
		startTime := time.Now()
		if _, err := b.getRecord(key); err != nil {
			return err
		}
		isSlow = time.Since(startTime) >= slowLookupTime
	}
	if len(keys) < 2 {
		return nil
	}
	records, err := b.disk.readRecords(keys)
	if err != nil {
		return err
	}
	for index, key := range keys {
		if b.records[key] = records[index]; records[index].Kind == record.KindAbsent {
			b.filters.missCount++
		}
	}
	return nil
}

// readRecords returns the latest record of each key. It reads in parallel as far as read slots are free.
func (d *Disk) readRecords(keys []record.Key) ([]record.Record, error) {
	records, errs := make([]record.Record, len(keys)), make([]error, len(keys))
	var nextIndex atomic.Int64
	readRemaining := func() {
		for index := nextIndex.Add(1) - 1; index < int64(len(keys)); index = nextIndex.Add(1) - 1 {
			var value []byte
			if value, errs[index] = d.getLatestValue(nil, keyspace.Record.EncodeKey(keys[index])); errs[index] == nil {
				records[index], errs[index] = keyspace.DecodeRecord(value)
			}
		}
	}
	var readers sync.WaitGroup
	for range min(len(keys), maxParallelLookups) - 1 {
		select {
		case d.tasks.readSlots <- struct{}{}:
			readers.Go(func() {
				defer func() { <-d.tasks.readSlots }()
				growStack(0)
				readRemaining()
			})
		default:
		}
	}
	readRemaining()
	readers.Wait()
	return records, errors.Join(errs...)
}
