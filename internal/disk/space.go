package disk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
)

// ballastSize is the space that a disk holds back in case another program fills its file system.
const ballastSize = 4 << 20

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// computeReserve returns the free space below which payloads are refused. It is left for records,
// tombstones and compactions: 2% of the capacity, within 128 MiB to 4 GiB, and at most a quarter.
func computeReserve(totalBytes uint64) uint64 {
	return min(max(totalBytes/50, 128<<20), 4<<30, totalBytes/4)
}

// computeMinimum returns the free space that is left for the WAL and flushes alone: below it, compactions
// stop and the ballast is released.
func computeMinimum(totalBytes uint64) uint64 { return min(computeReserve(totalBytes)/2, 32<<20) }

// spaceMonitor tracks the free space of a disk's file system.
type spaceMonitor struct {
	fileSystem vfs.FS
	path       string
	usage      atomic.Pointer[vfs.DiskUsage]
	// budget is the space above the reserve at the last refresh, less the payloads accepted since.
	budget atomic.Int64
	// nextCompaction is the time before which admitCompaction waits.
	nextCompaction atomic.Pointer[time.Time]
	// hasBallast and isBallastKnown belong to the caller of refresh.
	hasBallast, isBallastKnown bool
}

// reserve accounts for a payload, or returns ErrFull.
func (m *spaceMonitor) reserve(size int) error {
	if m.budget.Add(-int64(size)) >= 0 {
		return nil
	}
	m.budget.Add(int64(size))
	usage := m.usage.Load()
	return fmt.Errorf("%w: %s has %d bytes available, of which %d are reserved", diskapi.ErrFull, m.path, usage.AvailBytes, computeReserve(usage.TotalBytes))
}

// isFull reports whether the disk refuses a payload of the largest usual size.
func (m *spaceMonitor) isFull() bool { return m.budget.Load() < 1<<20 }

// admitCompaction returns ErrFull if a compaction could take the last free space, which would fail the WAL.
// Pebble retries at once, so the call after a refusal waits.
func (m *spaceMonitor) admitCompaction(ctx context.Context) error {
	const retryDelay = 10 * time.Second
	if next := m.nextCompaction.Swap(nil); next != nil {
		select {
		case <-time.After(time.Until(*next)):
		case <-ctx.Done():
			// Pebble keeps retrying until the offline disk is closed.
			time.Sleep(10 * time.Millisecond)
		}
	}
	usage := m.refreshUsage()
	if usage.AvailBytes >= computeMinimum(usage.TotalBytes) {
		return nil
	}
	m.nextCompaction.Store(new(time.Now().Add(retryDelay)))
	return fmt.Errorf("%w: %s has %d bytes available, too few for a compaction", diskapi.ErrFull, m.path, usage.AvailBytes)
}

// refreshUsage reads the free space. A file system that does not report it counts as unlimited, and has zero usage.
func (m *spaceMonitor) refreshUsage() vfs.DiskUsage {
	usage, err := m.fileSystem.GetDiskUsage(m.path)
	budget := int64(usage.AvailBytes) - int64(computeReserve(usage.TotalBytes))
	if err != nil || usage.TotalBytes == 0 {
		usage, budget = vfs.DiskUsage{}, math.MaxInt64
	}
	m.usage.Store(&usage)
	m.budget.Store(budget)
	return usage
}

// refresh reads the free space, and creates or releases the ballast file.
func (m *spaceMonitor) refresh() error {
	usage := m.refreshUsage()
	path := m.fileSystem.PathJoin(m.path, ballastFile)
	if !m.isBallastKnown {
		_, err := m.fileSystem.Stat(path)
		m.hasBallast, m.isBallastKnown = err == nil, true
	}
	switch {
	case m.hasBallast && usage.AvailBytes < computeMinimum(usage.TotalBytes):
		m.hasBallast = false
		return ignoreNotExist(m.fileSystem.Remove(path))
	case !m.hasBallast && usage.AvailBytes > computeReserve(usage.TotalBytes)+ballastSize:
		m.hasBallast = true
		file, err := m.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_ = file.Preallocate(0, ballastSize) // Without support for preallocation, only the reserve protects the disk.
		return file.Close()
	}
	return nil
}
