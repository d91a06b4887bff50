// Package drive adapts the operating system's file system to the faults of real drives: it notices operations
// that do not return, waits out a lack of file descriptors, and offers the system calls that vfs.FS lacks.
package drive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const descriptorRetryDelay = 20 * time.Millisecond

// BulkWriteCategory is for OpenReadWrite. A Sync of such a file may write gigabytes, and wait for those of other files.
// It counts as an operation only after bulkSyncDelay, plus the time for its own bytes at minBulkBytesPerSecond.
const BulkWriteCategory vfs.DiskWriteCategory = "bulk"

const bulkSyncDelay, minBulkBytesPerSecond = 2 * time.Minute, 256 << 10

// FS is the file system of one disk directory. It counts the operations in progress in two generations, which
// costs an operation two atomic additions and no reading of the clock.
type FS struct {
	vfs.FS
	// Root, if set before the first use, is the disk directory.
	Root string
	// ctx ends the wait for a file descriptor.
	ctx             context.Context
	generation      atomic.Uint32
	operationCounts [2]atomic.Int32
	// isDetached is set by Detach. predecessorCount is the value of detachedCount at NewFS.
	isDetached       atomic.Bool
	predecessorCount int
	// resolvedRoot is the last result of ResolveRoot.
	resolvedRoot atomic.Pointer[string]
}

// NewFS wraps fileSystem.
func NewFS(ctx context.Context, fileSystem vfs.FS) *FS {
	return &FS{FS: fileSystem, ctx: ctx, predecessorCount: int(detachedCount.Load())}
}

// CheckProgress reports whether every operation has returned that began before the last call that reported true.
// Only one goroutine may call it.
func (f *FS) CheckProgress() bool {
	if f.operationCounts[(f.generation.Load()+1)%2].Load() > 0 {
		return false
	}
	f.generation.Add(1)
	return true
}

// operation is a file system call in progress.
type operation struct{ count *atomic.Int32 }

func (f *FS) beginOperation() operation {
	count := &f.operationCounts[f.generation.Load()%2]
	count.Add(1)
	return operation{count}
}

func (o operation) end() { o.count.Add(-1) }

// runWithDescriptor repeats run while the process or the machine has no free file descriptor, which is no fault of the drive.
func runWithDescriptor[Result any](f *FS, run func() (Result, error)) (result Result, _ error) {
	for !f.isDetached.Load() {
		attempt := f.beginOperation()
		result, err := run()
		attempt.end()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || f.ctx.Err() != nil {
			return result, err
		}
		time.Sleep(descriptorRetryDelay)
	}
	return result, errDetached
}

func (f *FS) runOnPath(run func() error) error {
	_, err := runWithDescriptor(f, func() (struct{}, error) { return struct{}{}, run() })
	return err
}

func (f *FS) openFile(isBulk bool, open func() (vfs.File, error)) (vfs.File, error) {
	opened, err := runWithDescriptor(f, open)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, owner: f, isBulk: isBulk}, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(false, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(false, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(category == BulkWriteCategory, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(false, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// ReuseForWrite implements vfs.FS. The steps are separate, because only the second may be repeated.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// Lock implements vfs.FS. Pebble refuses a name that the process has locked, which a detached file system may never
// release, so each successor spells it differently.
func (f *FS) Lock(name string) (io.Closer, error) {
	directory, base := filepath.Split(name)
	name = directory + strings.Repeat("./", f.predecessorCount) + base
	return runWithDescriptor(f, func() (io.Closer, error) { return f.FS.Lock(name) })
}

// List implements vfs.FS.
func (f *FS) List(directory string) ([]string, error) {
	return runWithDescriptor(f, func() ([]string, error) { return f.FS.List(directory) })
}

// RemoveAll implements vfs.FS. Each entry is one operation, so that a large tree does not look like a hung drive.
func (f *FS) RemoveAll(name string) error {
	err := f.Remove(name)
	if errors.Is(err, os.ErrExist) { // ENOTEMPTY matches.
		var children []string
		children, err = f.List(name)
		for _, child := range children {
			err = errors.Join(err, f.RemoveAll(f.PathJoin(name, child)))
		}
		if err == nil {
			err = f.Remove(name)
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.runOnPath(func() error { return f.FS.Link(oldName, newName) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.runOnPath(func() error { return f.FS.Remove(name) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.runOnPath(func() error { return f.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS for a directory in Root. It never creates Root, which is missing
// while its drive is unmounted, and would then look like a new drive.
func (f *FS) MkdirAll(directory string, mode os.FileMode) error {
	_, err := runWithDescriptor(f, func() (struct{}, error) { return struct{}{}, f.createInRoot(directory, mode) })
	return err
}

func (f *FS) createInRoot(directory string, mode os.FileMode) error {
	if f.FS != vfs.Default {
		if _, err := f.FS.Stat(f.Root); err != nil {
			return err
		}
		return f.FS.MkdirAll(directory, mode)
	}
	// os.Root would refuse a subdirectory that is a symbolic link to another file system.
	parent := filepath.Dir(directory)
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) || len(parent) < len(filepath.Clean(f.Root)) {
		return err
	}
	if err := f.createInRoot(parent, mode); err != nil {
		return err
	}
	if err := os.Mkdir(directory, mode); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	return runWithDescriptor(f, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// CreationTimeReader is a simulated file system that records creation times.
type CreationTimeReader interface {
	ReadCreationTime(path string) (time.Time, error)
}

// ReadCreationTime is GetCreationTime for a path.
func (f *FS) ReadCreationTime(path string) (time.Time, error) {
	if reader, isReader := f.FS.(CreationTimeReader); isReader {
		return reader.ReadCreationTime(path)
	}
	opened, err := f.Open(path)
	if err != nil {
		return time.Time{}, err
	}
	defer opened.Close()
	defer f.beginOperation().end()
	return GetCreationTime(opened)
}

// Usage describes a file system. The totals are zero for a resource that it does not limit or report.
type Usage struct {
	// AvailableBytes excludes the blocks that the file system keeps for the superuser.
	TotalBytes, AvailableBytes   uint64
	TotalInodes, AvailableInodes uint64
	// FreeBytes includes those blocks.
	FreeBytes uint64
	// HasOnlyReservedBlocks is set if there are free blocks, and this process may use none of them.
	HasOnlyReservedBlocks bool
}

// GetUsage returns the usage of the file system that holds path.
func (f *FS) GetUsage(path string) (Usage, error) {
	defer f.beginOperation().end()
	if f.FS == vfs.Default {
		return getSystemUsage(path)
	}
	usage, err := f.GetDiskUsage(path)
	return Usage{TotalBytes: usage.TotalBytes, AvailableBytes: usage.AvailBytes}, err
}

// file is a file of an FS.
type file struct {
	vfs.File
	owner  *FS
	isBulk bool
	// unsyncedBytes counts the bytes of WriteAt since the last Sync.
	unsyncedBytes atomic.Int64
}

func (f *file) Read(buffer []byte) (int, error) {
	defer f.owner.beginOperation().end()
	return f.File.Read(buffer)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.owner.beginOperation().end()
	return f.File.ReadAt(buffer, offset)
}

func (f *file) Write(data []byte) (int, error) {
	defer f.owner.beginOperation().end()
	return f.File.Write(data)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	defer f.owner.beginOperation().end()
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *file) Preallocate(offset, length int64) error {
	defer f.owner.beginOperation().end()
	return f.File.Preallocate(offset, length)
}

func (f *file) Stat() (vfs.FileInfo, error) {
	defer f.owner.beginOperation().end()
	return f.File.Stat()
}

func (f *file) Sync() error {
	if !f.isBulk {
		defer f.owner.beginOperation().end()
		return f.File.Sync()
	}
	synced := make(chan struct{})
	defer close(synced)
	defer time.AfterFunc(bulkSyncDelay+time.Duration(f.unsyncedBytes.Swap(0)/minBulkBytesPerSecond)*time.Second, func() {
		defer f.owner.beginOperation().end()
		<-synced
	}).Stop()
	return f.File.Sync()
}

func (f *file) SyncData() error {
	defer f.owner.beginOperation().end()
	return f.File.SyncData()
}

func (f *file) SyncTo(length int64) (bool, error) {
	defer f.owner.beginOperation().end()
	return f.File.SyncTo(length)
}

func (f *file) Close() error {
	defer f.owner.beginOperation().end()
	return f.File.Close()
}

// SyncDirectory makes the entries of the directory path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
