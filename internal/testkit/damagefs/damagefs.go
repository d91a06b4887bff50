// Package damagefs damages files in the ways that drives and operators do.
package damagefs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SectorSize is the size of a physical sector.
const SectorSize = 4096

// Kind is a kind of damage.
type Kind string

// The kinds of damage. An Unreadable sector fails every read until it is written, or its file is replaced.
const (
	FlipBit    Kind = "flip_bit"
	Zero       Kind = "zero"
	Overwrite  Kind = "overwrite"
	Unreadable Kind = "unreadable"
	Truncate   Kind = "truncate"
	Delete     Kind = "delete"
)

type sector struct {
	path  string
	index int64
}

// FS is a file system with unreadable sectors and, after SetCapacity, limited space.
type FS struct {
	vfs.FS

	mutex      sync.Mutex // Guards the fields below.
	badSectors []sector
	// allocations has the bytes that each file occupies.
	allocations                map[string]int64
	totalBytes, availableBytes int64
}

// New wraps fileSystem.
func New(fileSystem vfs.FS) *FS { return &FS{FS: fileSystem, allocations: map[string]int64{}} }

// Apply durably damages up to size bytes from offset on. FlipBit changes only the first, and Truncate removes all
// that follow too. vfs.FS cannot truncate, so Truncate replaces the file, and open handles keep the old content.
func (f *FS) Apply(kind Kind, path string, offset, size int64) error {
	if kind == Delete {
		return f.Remove(path)
	}
	damaged, err := f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer damaged.Close()
	content, err := io.ReadAll(damaged)
	if err != nil || offset >= int64(len(content)) {
		return err
	}
	end := min(offset+size, int64(len(content)))
	switch kind {
	case FlipBit:
		content[offset] ^= 4
	case Zero:
		clear(content[offset:end])
	case Overwrite:
		_, _ = rand.NewChaCha8([32]byte{}).Read(content[offset:end]) // It never fails.
	case Unreadable:
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for index := offset / SectorSize; index*SectorSize < end; index++ {
			f.badSectors = append(f.badSectors, sector{path, index})
		}
		return nil
	default:
		if damaged, err = f.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		defer damaged.Close()
		content = content[:offset]
	}
	_, err = damaged.WriteAt(content, 0)
	return errors.Join(err, damaged.Sync())
}

func (f *FS) clearSectors(isCleared func(sector) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.badSectors = slices.DeleteFunc(f.badSectors, isCleared)
}

func (f *FS) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: opened, owner: f, path: path}, nil
}

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.release(path)
	opened, err := f.FS.Create(path, category)
	return f.wrapFile(path, opened, err)
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.Open(path, options...)
	return f.wrapFile(path, opened, err)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, opened, err)
}

// Rename implements vfs.FS. Bad sectors move with their file or directory.
func (f *FS) Rename(oldPath, newPath string) error {
	if err := f.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	f.release(newPath)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for path, size := range maps.Clone(f.allocations) {
		if strings.HasPrefix(path+"/", oldPath+"/") {
			delete(f.allocations, path)
			f.allocations[newPath+path[len(oldPath):]] = size
		}
	}
	for index, bad := range f.badSectors {
		if strings.HasPrefix(bad.path+"/", oldPath+"/") {
			f.badSectors[index].path = newPath + bad.path[len(oldPath):]
		}
	}
	return nil
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

type file struct {
	vfs.File
	owner  *FS
	path   string
	offset int64
}

func (f *file) matchSectors(offset int64, size int) func(sector) bool {
	return func(bad sector) bool {
		return bad.path == f.path && offset/SectorSize <= bad.index && bad.index*SectorSize < offset+int64(size)
	}
}

func (f *file) checkReadable(offset int64, size int) error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if slices.ContainsFunc(f.owner.badSectors, f.matchSectors(offset, size)) {
		return &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return nil
}

func (f *file) Read(buffer []byte) (size int, err error) {
	if err = f.checkReadable(f.offset, len(buffer)); err == nil {
		size, err = f.File.Read(buffer)
	}
	f.offset += int64(size)
	return size, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.checkReadable(offset, len(buffer)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.owner.allocate(f.path, offset+int64(len(data))); err != nil {
		return 0, err
	}
	f.owner.clearSectors(f.matchSectors(offset, len(data)))
	return f.File.WriteAt(data, offset)
}
