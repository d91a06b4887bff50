// Package indexfs has the file systems and the options under a disk's Pebble database. Pebble writes through a Guard, which
// turns each I/O error or corruption into the failure of one disk, and never of the process. The Guard builds on a Tracker.
package indexfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/system/timing"
)

// Guard is the file system under one Pebble database. Pebble answers a failed WAL or MANIFEST write
// with a panic or Logger.Fatalf, so no write error may reach it. The guard records the first error, and
// from then on reports every write as successful without touching the directory, which stays as a crash
// would leave it. A commit is therefore durable only if GetFailure returns nil after it.
type Guard struct {
	vfs.FS
	// ctx ends at the first failure, which is its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// waitsForSpace is set once the index is open. A flush then waits while the file system is full, and a compaction is abandoned.
	waitsForSpace atomic.Bool
	waiterCount   atomic.Int32
	// nextCompaction is the time before which no compaction may start. Pebble retries a failed one at once.
	nextCompaction atomic.Pointer[time.Time]
	// manifestDamage is set during pebble.Open if that got a restored MANIFEST.
	manifestDamage error
	hasCreatedFile atomic.Bool
	syncedManifest atomic.Pointer[ManifestDigest]
}

// NewGuard returns a guard of fileSystem that has not failed.
func NewGuard(fileSystem vfs.FS) *Guard {
	ctx, fail := context.WithCancelCause(context.Background())
	return &Guard{FS: fileSystem, ctx: ctx, fail: fail}
}

// Context returns a context that ends at the first failure.
func (g *Guard) Context() context.Context { return g.ctx }

// Fail records cause, unless the guard has failed already.
func (g *Guard) Fail(cause error) { g.fail(cause) }

// GetFailure returns nil until the guard has failed, and then the first cause.
func (g *Guard) GetFailure() error {
	if g.ctx.Err() == nil {
		return nil
	}
	return context.Cause(g.ctx)
}

// runWrite runs operation unless the guard has failed, and records its error.
func (g *Guard) runWrite(operation func() error) {
	if g.ctx.Err() != nil {
		return
	}
	if err := operation(); err != nil {
		g.fail(err)
	}
}

// runAllocation is runWrite for an operation that needs space. Its error is nil or, for a compaction, diskapi.ErrFull.
func (g *Guard) runAllocation(category vfs.DiskWriteCategory, operation func() error) (refusal error) {
	const spaceRetryDelay, compactionRetryDelay = 200 * time.Millisecond, 10 * time.Second
	g.runWrite(func() error {
		err := operation()
		if !drive.IsOutOfSpace(err) {
			return err
		}
		if category == CompactionWriteCategory {
			g.nextCompaction.Store(new(time.Now().Add(compactionRetryDelay)))
			refusal = space.ConvertError(err)
			return nil
		}
		endWait := g.BeginWaitForSpace()
		defer endWait()
		for drive.IsOutOfSpace(err) && g.waitsForSpace.Load() && g.SleepFor(spaceRetryDelay) {
			err = operation()
		}
		return err
	})
	return refusal
}

// EnableWaitForSpace follows the open of the index. A flush then waits while the file system is full, instead of failing the guard.
func (g *Guard) EnableWaitForSpace() { g.waitsForSpace.Store(true) }

// BeginWaitForSpace makes IsWaitingForSpace true until end is called.
func (g *Guard) BeginWaitForSpace() (end func()) {
	g.waiterCount.Add(1)
	return func() { g.waiterCount.Add(-1) }
}

// IsWaitingForSpace reports whether a write of Pebble is blocked by a full file system.
func (g *Guard) IsWaitingForSpace() bool { return g.waiterCount.Load() > 0 }

// SleepFor returns false at once when the guard fails.
func (g *Guard) SleepFor(duration time.Duration) bool { return timing.Sleep(g.ctx, duration) }

// recordReadError records err unless it is a regular outcome of a read, and returns it.
func (g *Guard) recordReadError(err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		g.fail(err)
	}
	return err
}

// refuseTableRead returns the guard's failure after a delay, or nil at once if there is none. Pebble repeats a
// compaction or a scan of table statistics as soon as one of its reads fails, so without the delay it would use a
// whole core until the database is closed, which waits for any sync in progress.
func (g *Guard) refuseTableRead() error {
	const retryDelay = 10 * time.Millisecond
	err := g.GetFailure()
	if err != nil {
		time.Sleep(retryDelay)
	}
	return err
}

// openForWrite returns the file from open or, after a failure, a file whose writes are discarded.
func (g *Guard) openForWrite(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := fs.ErrClosed
	if refusal := g.runAllocation(category, func() error { file, err = open(); return err }); refusal != nil {
		return nil, refusal
	}
	if err != nil {
		if file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified); err != nil {
			return nil, fmt.Errorf("create in-memory file: %w", err)
		}
	}
	return &guardedFile{File: file, guard: g, category: category}, nil
}

// Create waits until a refused compaction may be retried. A MANIFEST gets a copy of its tail.
func (g *Guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if next := g.nextCompaction.Load(); next != nil && category == CompactionWriteCategory {
		g.SleepFor(time.Until(*next))
	}
	g.hasCreatedFile.Store(true)
	file, err := g.openForWrite(category, func() (vfs.File, error) { return g.FS.Create(name, category) })
	if err == nil && strings.HasPrefix(g.PathBase(name), ManifestPrefix) {
		file = &manifestFile{File: file, guard: g, path: name}
	}
	return file, err
}

// OpenReadWrite returns a file whose writes are discarded after a failure.
func (g *Guard) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openForWrite(category, func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite returns a file whose writes are discarded after a failure.
func (g *Guard) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openForWrite(category, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenDir returns a directory whose syncs are discarded after a failure.
func (g *Guard) OpenDir(name string) (vfs.File, error) {
	return g.openForWrite(vfs.WriteCategoryUnspecified, func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

// Open restores a damaged tail of a MANIFEST, and checks the footer of a table.
func (g *Guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(g.PathBase(name), ManifestPrefix) {
		if content := g.restoreManifest(name); content != nil {
			return vfs.NewMemFile(content), nil
		}
	}
	if !strings.HasSuffix(name, TableSuffix) {
		return g.openForRead(name, options...)
	}
	if err := g.refuseTableRead(); err != nil {
		return nil, err
	}
	// A sequential open is a long scan's second handle of a table that is open already.
	if !slices.Contains(options, vfs.SequentialReadsOption) {
		if err := g.checkTableFooter(name); err != nil {
			return nil, err
		}
	}
	return g.openForRead(name, options...)
}

func (g *Guard) openForRead(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, g.recordReadError(err)
	}
	if !strings.HasSuffix(name, TableSuffix) {
		// After a failed sync of the MANIFEST, Linux keeps pages in its cache that the device never stored.
		drive.EvictCachedPages(file)
	}
	return &guardedFile{File: file, guard: g}, nil
}

// List records its error, and hides it once Pebble has created a file.
func (g *Guard) List(directory string) ([]string, error) {
	names, err := g.FS.List(directory)
	// pebble.Open lists its obsolete files last. If that failed, the goroutines that its flush has started would outlive
	// the file cache, and panic.
	if g.recordReadError(err) != nil && g.hasCreatedFile.Load() {
		g.fail(err)
		return nil, nil
	}
	return names, err
}

// Stat records its error.
func (g *Guard) Stat(name string) (vfs.FileInfo, error) {
	info, err := g.FS.Stat(name)
	return info, g.recordReadError(err)
}

// Lock fails the guard if the lock is not available.
func (g *Guard) Lock(name string) (io.Closer, error) {
	lock, err := g.FS.Lock(name)
	if err != nil {
		g.fail(fmt.Errorf("lock %s (is another process using this disk?): %w", name, err))
	}
	return lock, err
}

// Link records its error, and returns nil.
func (g *Guard) Link(oldName, newName string) error {
	g.runWrite(func() error { return g.FS.Link(oldName, newName) })
	return nil
}

// Remove records its error unless the file is missing or has a damaged inode, and returns nil.
func (g *Guard) Remove(name string) error {
	g.runWrite(func() error { return markLastLogFlushed(g.FS, name) })
	g.runWrite(func() error {
		if err := drive.IgnoreNotExist(g.FS.Remove(name)); err != nil && !drive.HasDamagedInode(g.FS, name) {
			return err
		}
		return nil
	})
	return nil
}

// RemoveAll records its error, and returns nil.
func (g *Guard) RemoveAll(name string) error {
	g.runWrite(func() error { return g.FS.RemoveAll(name) })
	return nil
}

// Rename records its error, and returns nil.
func (g *Guard) Rename(oldName, newName string) error {
	g.runWrite(func() error { return g.FS.Rename(oldName, newName) })
	return nil
}

// MkdirAll records its error, and returns nil.
func (g *Guard) MkdirAll(directory string, mode os.FileMode) error {
	g.runWrite(func() error { return g.FS.MkdirAll(directory, mode) })
	return nil
}

func (g *Guard) Unwrap() vfs.FS { return g.FS }

// guardedFile is a file of a Guard.
type guardedFile struct {
	vfs.File
	guard    *Guard
	category vfs.DiskWriteCategory
}

func (f *guardedFile) Read(buffer []byte) (int, error) {
	size, err := f.File.Read(buffer)
	return size, f.guard.recordReadError(err)
}

// ReadAt serves only tables: logs and the MANIFEST are read sequentially.
func (f *guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.guard.refuseTableRead(); err != nil {
		return 0, err
	}
	size, err := f.File.ReadAt(buffer, offset)
	return size, f.guard.recordReadError(err)
}

func (f *guardedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.guard.recordReadError(err)
}

func (f *guardedFile) Write(data []byte) (int, error) {
	rest := data
	err := f.guard.runAllocation(f.category, func() error {
		size, err := f.File.Write(rest)
		rest = rest[size:]
		return err
	})
	if err != nil {
		return len(data) - len(rest), err
	}
	return len(data), nil
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.guard.runWrite(func() error { _, err := f.File.WriteAt(data, offset); return err })
	return len(data), nil
}

// Preallocate does nothing. Pebble would reserve a whole memtable's size for each WAL of each disk, and
// recycled WALs already avoid allocation on the commit path.
func (f *guardedFile) Preallocate(_, _ int64) error { return nil }

func (f *guardedFile) Sync() error {
	f.guard.runWrite(f.File.Sync)
	return nil
}

func (f *guardedFile) SyncData() error {
	f.guard.runWrite(f.File.SyncData)
	return nil
}

func (f *guardedFile) SyncTo(length int64) (isFullSync bool, _ error) {
	f.guard.runWrite(func() (err error) { isFullSync, err = f.File.SyncTo(length); return err })
	return isFullSync, nil
}

func (f *guardedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.guard.fail(err)
	}
	return nil
}
