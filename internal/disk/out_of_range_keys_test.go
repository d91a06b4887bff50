package disk

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

// splitLargeObjects stores objects with shard files, lets a child take over half of the hashes, and returns the others.
func (f *hostFixture) splitLargeObjects() (outOfRange []testWrite) {
	child := &layout.Set{ID: 1, Range: layout.HashRange{End: layout.HashCount / 2}}
	for number := range uint64(64) {
		written := newWrite(fmt.Sprint(number), record.KindObject, number+1)
		f.requireSuccess(f.tryWriteLargeObject(written))
		if !record.IsInRange(f.options.Layout, child.Range, newObjectKey(fmt.Sprint(number))) {
			outOfRange = append(outOfRange, written)
		}
	}
	d := f.getDisk()
	f.requireSuccess(errors.Join(d.Seal(f.Context(), 0), d.StartServing(f.Context(), child), d.EndHandoff(f.Context(), child.ID)))
	requireEqual(f, "some objects are out of range", len(outOfRange) > 0, true)
	return outOfRange
}

// getChildDisk returns the disk that splitLargeObjects has narrowed. The host's table does not list its set.
func (f *hostFixture) getChildDisk() *Disk {
	d, err := f.host.OpenStoredDisk(layout.DiskID{})
	f.requireSuccess(err)
	return d
}

func (f *hostFixture) requireDropDeletesFiles(outOfRange []testWrite) {
	d := f.getChildDisk()
	f.requireSuccess(d.DropOutOfRangeKeys(f.Context(), func(int, int) error { return nil }))
	for _, dropped := range outOfRange {
		_, err := d.fileSystem.Stat(d.shards.GetPath(0, dropped.getID(), 0))
		requireEqual(f, "the file of an out-of-range key exists", err == nil, false)
	}
}

// The first delay ends in the grace period of the uploads, and the others at each phase of the maintenance.
func TestDropOfOutOfRangeKeysWaitsForTheirShardFiles(t *testing.T) {
	t.Parallel()
	for step := range 5 {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startVotingFixture(t)
			outOfRange := f.splitLargeObjects()
			time.Sleep(time.Duration(step) * (time.Minute + healthCheckInterval))
			f.requireDropDeletesFiles(outOfRange)
		})
	}
}

func TestDropOfOutOfRangeKeysWaitsForTheFilesOfAnEarlierBoot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		outOfRange, errInterrupted := f.splitLargeObjects(), errors.New("interrupted")
		f.requireError(f.getChildDisk().DropOutOfRangeKeys(t.Context(), func(deletedCount, _ int) error {
			if deletedCount == 0 {
				return errInterrupted
			}
			return nil
		}), errInterrupted)
		f.closeHost()
		f.openHost()
		f.requireSuccess(f.getChildDisk().VoteWithoutCatchUp(t.Context()))
		f.requireDropDeletesFiles(outOfRange)
	})
}

// freeingFS reports 1 MiB more of free space for each removed shard file. The removals end between two health checks.
type freeingFS struct {
	vfs.FS
	removedCount atomic.Uint64
}

func (f *freeingFS) Remove(path string) error {
	if strings.Contains(path, identity.ShardDirectory) {
		time.Sleep(time.Millisecond)
		f.removedCount.Add(1)
	}
	return f.FS.Remove(path)
}

func (f *freeingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1<<29 + f.removedCount.Load()<<20}, nil
}

func TestDropOfOutOfRangeKeysMeasuresTheFreedSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &freeingFS{FS: vfs.NewMem()}
		f := newHostFixture(t, fileSystem, "/disk")
		f.openHost()
		f.startVoting()
		f.requireDropDeletesFiles(f.splitLargeObjects())
		expected, _ := fileSystem.GetDiskUsage("")
		requireEqual(t, "availableBytes", f.getChildDisk().space.GetUsage().AvailableBytes, expected.AvailBytes)
	})
}

// A rebuild that a full drive has interrupted leaves its files a deadline of shardfiles.UnpreparedTimeout.
func TestDropOfOutOfRangeKeysDoesNotWaitForAnUnfinishedRebuild(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := startVotingFixture(t)
		for number := range uint64(16) {
			missing := newWrite(fmt.Sprint("missing", number), record.KindObject, 100+number)
			f.mutate(func(b *batch) { f.requireSuccess(b.replaceRecord(missing.key, missing.record)) })
			f.getDisk().shards.Pin(missing.getID(), nil)
			f.getDisk().shards.Unpin(missing.getID(), shardfiles.UnpreparedTimeout)
		}
		outOfRange := f.splitLargeObjects()
		d, startTime := f.getChildDisk(), time.Now()
		d.lastSegmentUse.Store(&startTime)
		f.requireDropDeletesFiles(outOfRange)
		requireEqual(t, "the drop took less than 2 grace periods", time.Since(startTime) < 2*shardfiles.GracePeriod, true)
	})
}

func TestStoredShareFollowsTheDropOfOutOfRangeKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 16 * outOfRangeKeysPerBatch
		f, _ := startVotingFixture(t)
		f.mutate(func(b *batch) {
			for number := range uint64(keyCount) {
				written := newWrite(fmt.Sprint(number), record.KindTombstone, number+1)
				f.requireSuccess(b.replaceRecord(written.key, written.record))
			}
		})
		f.splitLargeObjects()
		d := f.getChildDisk()
		initialCount := d.GetHandoffStatus().RecordCount
		f.requireSuccess(d.DropOutOfRangeKeys(t.Context(), func(int, int) error {
			expected := float64(d.GetHandoffStatus().RecordCount) / float64(initialCount)
			if actual, err := d.EstimateStoredShare(); err != nil || actual < 0.85*expected || actual > 1.15*expected {
				t.Errorf("expected a share near %.2f, actual %.2f, error %v", expected, actual, err)
			}
			return nil
		}))
	})
}
