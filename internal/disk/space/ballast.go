package space

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"shardwalk/internal/disk/drive"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ballast is a supply of empty files of one preallocated size, for the time when another program has filled the
// file system. A file is deleted only when a write needs it, or that program would take its space too. If possible
// it is renamed to the file that needs the space: on ext4, freed blocks first refill those reserved for the superuser.
type ballast struct {
	fileSystem vfs.FS
	directory  string
	fileSize   int64
	// isRefilling admits one call of refill at a time, to which isLoaded belongs.
	isRefilling atomic.Bool
	isLoaded    bool

	mutex sync.Mutex // Guards the fields below. No I/O happens under it.
	// numbers name the files.
	numbers    []int
	nextNumber int
}

const ballastFileFormat = "%d-%d"

func (b *ballast) getPath(number int) string {
	return b.fileSystem.PathJoin(b.directory, fmt.Sprintf(ballastFileFormat, b.fileSize, number))
}

func (b *ballast) countFiles() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.numbers)
}

// takeFile returns the path of a file that now belongs to the caller, unless only keptCount are left.
func (b *ballast) takeFile(keptCount int) (path string, isTaken bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.numbers) <= keptCount {
		return "", false
	}
	path, b.numbers = b.getPath(b.numbers[0]), b.numbers[1:]
	return path, true
}

// addFile creates a file or adopts an existing one, whose preallocation a copy of the directory has lost.
func (b *ballast) addFile(number int) error {
	file, err := b.fileSystem.OpenReadWrite(b.getPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Without support for preallocation, only the reserve protects the disk.
	if err := file.Preallocate(0, b.fileSize); drive.IsOutOfSpace(err) {
		return errors.Join(err, file.Close(), b.fileSystem.Remove(b.getPath(number)))
	}
	b.mutex.Lock()
	b.numbers, b.nextNumber = append(b.numbers, number), max(b.nextNumber, number+1)
	b.mutex.Unlock()
	return file.Close()
}

// refill adopts the files of earlier boots, and adds files up to targetCount, within spareBytes. It returns the bytes left.
func (b *ballast) refill(targetCount int, spareBytes int64) (int64, error) {
	if b.isRefilling.Swap(true) {
		return 0, nil
	}
	defer b.isRefilling.Store(false)
	if !b.isLoaded {
		names, err := b.fileSystem.List(b.directory)
		if err != nil {
			return 0, err
		}
		b.isLoaded = true
		slices.Sort(names)
		for _, name := range names {
			var size int64
			var number int
			if _, err := fmt.Sscanf(name, ballastFileFormat, &size, &number); err != nil || size != b.fileSize {
				continue
			}
			b.nextNumber = max(b.nextNumber, number+1)
			if err := b.addFile(number); err != nil && !drive.IsOutOfSpace(err) && !drive.HasDamagedInode(b.fileSystem, b.getPath(number)) {
				return 0, err
			}
		}
	}
	for ; b.countFiles() < targetCount && spareBytes >= b.fileSize; spareBytes -= b.fileSize {
		if err := b.addFile(b.nextNumber); err != nil {
			return 0, err
		}
	}
	return spareBytes, nil
}

// RestoreSmallBallast gives the free space to the small ballast files that are kept for the next open.
func (m *Monitor) RestoreSmallBallast() {
	if m.smallBallast.countFiles() < SmallBallastCount/2 && m.usage.Load().TotalBytes > 0 {
		_, _ = m.smallBallast.refill(SmallBallastCount/2, int64(m.RefreshUsage().AvailableBytes)) // The next refresh reports a lasting error.
	}
}

// Share is a ballast that a file may draw on, until keptCount of its files are left.
type Share struct {
	files     *ballast
	keptCount int
}

// GetFileSize returns the size of each file.
func (s Share) GetFileSize() int64 { return s.files.fileSize }

// TakeFile returns the path of a file that now belongs to the caller, unless the share is used up.
func (s Share) TakeFile() (path string, isTaken bool) { return s.files.takeFile(s.keptCount) }

// Use is the kind of file that needs space.
type Use int

// The values of Use.
const (
	ForMetadata Use = iota
	ForPayloads
	ForJournal
	ForCompaction
	ForFlush
)

// SelectBallast returns the shares for use in order of preference. The payload collector frees more than it
// writes, so the last large files are its own. A compaction can wait, and the last small files are for the next open.
func (m *Monitor) SelectBallast(use Use) []Share {
	small, large := Share{&m.smallBallast, SmallBallastCount / 2}, Share{&m.largeBallast, int(m.collectorBallastCount.Load())}
	switch use {
	case ForPayloads:
		return []Share{{large.files, 0}, small}
	case ForJournal:
		return []Share{large, {small.files, SmallBallastCount / 4}}
	case ForCompaction:
		return []Share{small, {large.files, large.keptCount + 1}}
	case ForFlush:
		return []Share{small, large}
	}
	return []Share{{small.files, 0}, {large.files, 0}}
}

// CountSmallFiles returns the number of ballast files of SmallBallastSize.
func (m *Monitor) CountSmallFiles() int { return m.smallBallast.countFiles() }

// CountLargeFiles returns the number of ballast files of LargeBallastSize.
func (m *Monitor) CountLargeFiles() int { return m.largeBallast.countFiles() }
