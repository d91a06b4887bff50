package listcache

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/replication/quorum"
)

const markerReadTimeout = 60 * time.Millisecond

// marker is a node's view of one bucket's marker key. Evicting it costs only extra refreshes.
type marker struct {
	writes, reads coalesce.Gate[uint64]
	// highestEpoch is the highest version of the marker that this node knows to be on a quorum.
	highestEpoch atomic.Uint64
}

// observe records an epoch and returns the highest known. A walk or revalidation that begins afterwards may
// take the result as its stamp: a pass that begins later still writes a higher epoch (I2).
func (m *marker) observe(epoch uint64) uint64 {
	for {
		highest := m.highestEpoch.Load()
		if epoch <= highest || m.highestEpoch.CompareAndSwap(highest, epoch) {
			return max(epoch, highest)
		}
	}
}

func (c *Cache) getMarker(bucket record.BucketID) *marker {
	return getOrAdd(c.markers, bucket, func() *marker { return new(marker) })
}

func (c *Cache) getMarkerTarget(bucket record.BucketID) quorum.Target {
	return quorum.Target{Set: record.LocateHomeSet(c.client.Layout, bucket), Key: record.NewKey(record.SpaceMarker, bucket, "")}
}

// TakeEpoch returns the version of a marker write that began after the call did.
// The marker is a tombstone, so a full disk accepts it and the purge removes it.
func (c *Cache) TakeEpoch(ctx context.Context, bucket record.BucketID) (uint64, error) {
	state := c.getMarker(bucket)
	epoch, err := state.writes.Do(ctx, func() (uint64, error) {
		version, err := c.client.WriteRecord(c.lifetime, c.getMarkerTarget(bucket), record.KindTombstone, nil)
		return version.Counter, err
	})
	if err != nil {
		return 0, fmt.Errorf("write the listing marker: %w", err)
	}
	state.observe(epoch)
	return epoch, nil
}

// readStamp returns the stamp of a walk that has not begun yet: the highest epoch known, which is at least epoch.
// Reading the marker first lets the block serve more passes without a refresh. It is not needed for safety, so
// a read that waits for the sync of a concurrent marker write does not hold up the walk.
func (c *Cache) readStamp(ctx context.Context, bucket record.BucketID, epoch uint64) uint64 {
	state, target := c.getMarker(bucket), c.getMarkerTarget(bucket)
	ctx, cancel := context.WithTimeout(ctx, markerReadTimeout)
	defer cancel()
	_, _ = state.reads.Do(ctx, func() (uint64, error) {
		result, err := c.client.Read(c.lifetime, target.Set, target.Key, diskapi.DetailRecord)
		if err != nil {
			return 0, err
		}
		return state.observe(result.Record.Version.Counter), nil
	})
	return state.observe(epoch)
}
