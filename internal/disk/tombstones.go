package disk

import (
	"context"
	"encoding/binary"
	"syscall"
	"time"

	"shardwalk/internal/cluster/background"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// tombstonesPerBatch bounds the delay that a purge adds to client writes.
const tombstonesPerBatch = 64

// dropTombstones removes the tombstones at or below the synced floor, and returns their number.
// It yields to clients only while it is on schedule to end within spread, so that it keeps up with any rate of deletes.
// A full disk does not yield, because deletes may wait for it.
func (d *Disk) dropTombstones(ctx context.Context, spread time.Duration) (int, error) {
	floor, droppedCount := d.view.Load().state.Floor, 0
	batchInterval, deadline := spread/time.Duration(d.view.Load().tombstones/tombstonesPerBatch+1), time.Now()
	pacer := d.options.Background.NewPacer(background.ClassReclaim)
	defer pacer.Finish()
	var start []byte
	for {
		if !d.space.IsFull() {
			deadline = deadline.Add(batchInterval)
			pacer.YieldUntil(ctx, deadline)
		}
		var keys []record.Key
		size := 0
		err := d.scanKeyspace(keyspace.Tombstone, start, func(key, _ []byte) bool {
			if binary.BigEndian.Uint64(key) > floor {
				return false
			}
			if start = append(append(start[:0], key...), 0); !isHidden(d, d.view.Load(), key[8:]) {
				keys, size = append(keys, record.Key(key[8:])), size+len(key)
			}
			return len(keys) < tombstonesPerBatch && (size < smallBatchSize || !d.space.HasLostReserve())
		})
		if err != nil || len(keys) == 0 {
			return droppedCount, err
		}
		if _, err := d.mutate(ctx, func(b *batch) error { return b.dropTombstones(keys) }); err != nil {
			return droppedCount, err
		}
		droppedCount += len(keys)
		d.metrics.purgedTombstones.Add(float64(len(keys)))
		d.droppedTombstones.Add(uint64(len(keys)))
		// A scan steps over markers but skips tombstones, so the purge must not run ahead of their compaction.
		if d.markedRange.Load() != nil {
			pacer.Finish()
			if err := d.compactMarkedRange(); err != nil {
				return droppedCount, err
			}
		}
	}
}

func (b *batch) dropTombstones(keys []record.Key) error {
	if b.isIndexFull || b.awaitsCompaction(b.disk.droppedTombstones.Load()) {
		return space.ConvertError(syscall.ENOSPC)
	}
	for _, key := range keys {
		current, err := b.getRecord(key)
		if err == nil && current.Kind == record.KindTombstone && current.Version.Counter <= b.state.Floor && !isHidden(b.disk, &b.view, key) {
			err = b.replaceRecord(key, record.Record{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
