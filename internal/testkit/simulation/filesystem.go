package simulation

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/journal"
)

// slowFileSystem makes the sync of each commit take simulated time, so that crashes and reads
// meet unsynced data. Other syncs stay instant: Pebble makes them under a mutex, and simulated time
// cannot advance while a goroutine waits for a mutex.
type slowFileSystem struct {
	vfs.FS
	seed         uint64
	maxSyncDelay atomic.Int64
	syncCount    atomic.Uint64
	// failsNextSync injects one I/O error.
	failsNextSync atomic.Bool
	isFull        atomic.Bool
	// hasCreationTimes is that of the scenario.
	hasCreationTimes bool
	// usage, unless it is nil, is the result of GetDiskUsage.
	usage atomic.Pointer[vfs.DiskUsage]
	// isKilled fails every write and sync of a journal, and with it the checkpoint of a clean stop.
	isKilled atomic.Bool
	// On the node's first drive, commits and shard writes block while firstDriveGate is closed, and commits fail while isFirstDriveFailing is set.
	firstDriveGate      gate
	isFirstDriveFailing atomic.Bool
}

func isOnFirstDrive(path string) bool { return strings.HasPrefix(path, "/disk0/") }

// ReadCreationTime implements drive.CreationTimeReader for empty files, which keep the modification time of their creation.
func (s *slowFileSystem) ReadCreationTime(path string) (time.Time, error) {
	if !s.hasCreationTimes {
		return time.Time{}, nil
	}
	info, err := s.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// GetDiskUsage reports too little space for new payloads while isFull is set. Writes still succeed.
func (s *slowFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if s.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1<<30 - 1<<20, AvailBytes: 1 << 20}, nil
	}
	if usage := s.usage.Load(); usage != nil {
		return *usage, nil
	}
	return s.FS.GetDiskUsage(path)
}

func (s *slowFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err == nil && s.hasCreationTimes {
		_, err = file.Write(nil) // Only a write gives a file of vfs.MemFS a time.
	}
	return s.wrapLog(name, category, file), err
}

func (s *slowFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if isOnFirstDrive(name) {
		s.firstDriveGate.waitUntilOpen(context.Background())
	}
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return s.wrapLog(name, category, file), err
}

func (s *slowFileSystem) wrapLog(name string, category vfs.DiskWriteCategory, file vfs.File) vfs.File {
	if file == nil || category != journal.WriteCategory {
		return file
	}
	return &slowLog{file, s, isOnFirstDrive(name)}
}

type slowLog struct {
	vfs.File
	owner          *slowFileSystem
	isOnFirstDrive bool
}

func (l *slowLog) WriteAt(data []byte, offset int64) (int, error) {
	if l.owner.isKilled.Load() {
		return 0, syscall.EIO
	}
	return l.File.WriteAt(data, offset)
}

func (l *slowLog) SyncData() error {
	if limit := uint64(l.owner.maxSyncDelay.Load()); limit > 0 {
		time.Sleep(time.Duration(xxh3.HashStringSeed("", l.owner.seed+l.owner.syncCount.Add(1)) % limit))
	}
	if l.isOnFirstDrive {
		l.owner.firstDriveGate.waitUntilOpen(context.Background())
	}
	if l.owner.failsNextSync.Swap(false) || l.owner.isKilled.Load() || l.isOnFirstDrive && l.owner.isFirstDriveFailing.Load() {
		return syscall.EIO
	}
	return l.File.SyncData()
}

// listFiles returns the paths of the files under directory that are not empty, in order.
func listFiles(fileSystem vfs.FS, directory string) (paths []string) {
	names, _ := fileSystem.List(directory) // A missing directory has no files.
	slices.Sort(names)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		switch info, err := fileSystem.Stat(path); {
		case err != nil:
		case info.IsDir():
			paths = append(paths, listFiles(fileSystem, path)...)
		case info.Size() > 0:
			paths = append(paths, path)
		}
	}
	return paths
}

// flipRandomBit changes one bit of a file that is not empty, durably.
func flipRandomBit(fileSystem vfs.FS, path string, random *rand.Rand) (offset int64, err error) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	content, err := io.ReadAll(file)
	if err == nil {
		offset = random.Int64N(int64(len(content)))
		_, err = file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, offset)
	}
	return offset, errors.Join(err, file.Sync(), file.Close())
}

// emptyDirectory durably replaces a top-level directory with an empty one.
func emptyDirectory(fileSystem vfs.FS, path string) error {
	if err := errors.Join(fileSystem.RemoveAll(path), fileSystem.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	root, err := fileSystem.OpenDir("/")
	if err != nil {
		return err
	}
	return errors.Join(root.Sync(), root.Close())
}
