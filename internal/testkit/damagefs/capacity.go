package damagefs

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetCapacity limits the file system to totalBytes, of which availableBytes are free now. Freed space first makes up for a negative value.
func (f *FS) SetCapacity(totalBytes, availableBytes int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.totalBytes, f.availableBytes = totalBytes, availableBytes
	return f.measureTreeLocked("/")
}

// measureTreeLocked adds the files that were written without this wrapper to allocations.
func (f *FS) measureTreeLocked(path string) error {
	info, err := f.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		f.allocations[path] = max(f.allocations[path], alignToSector(info.Size()))
		return nil
	}
	names, err := f.List(path)
	for _, name := range names {
		err = errors.Join(err, f.measureTreeLocked(f.PathJoin(path, name)))
	}
	return err
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return vfs.DiskUsage{TotalBytes: uint64(f.totalBytes), AvailBytes: uint64(max(f.availableBytes, 0))}, nil
}

func alignToSector(size int64) int64 { return (size + SectorSize - 1) &^ (SectorSize - 1) }

// allocate grows the allocation of a file to size bytes.
func (f *FS) allocate(path string, size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	growth := max(alignToSector(size)-f.allocations[path], 0)
	if f.totalBytes > 0 && growth > max(f.availableBytes, 0) {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	f.allocations[path] += growth
	f.availableBytes -= growth
	return nil
}

// release frees the sectors of a file that was removed or replaced.
func (f *FS) release(path string) {
	f.clearSectors(func(bad sector) bool { return bad.path == path })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.availableBytes += f.allocations[path]
	delete(f.allocations, path)
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	f.release(path)
	return f.FS.Remove(path)
}

func (f *file) Preallocate(offset, size int64) error { return f.owner.allocate(f.path, offset+size) }

func (f *file) Write(data []byte) (size int, err error) {
	if err = f.owner.allocate(f.path, f.offset+int64(len(data))); err == nil {
		size, err = f.File.Write(data)
	}
	f.offset += int64(size)
	return size, err
}
