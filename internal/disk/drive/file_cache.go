package drive

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// FileCache keeps the most recently read of a series of numbered files open.
type FileCache struct {
	open     func(number uint64) (vfs.File, error)
	capacity int

	mutex sync.Mutex // Guards the fields below. No I/O happens under it.
	files *simplelru.LRU[uint64, *SharedFile]
	// evictionCount counts the calls of Evict.
	evictionCount uint64
}

// SharedFile is closed when the cache and all readers have released it.
type SharedFile struct {
	vfs.File
	referenceCount atomic.Int32
}

// Release ends a use of the file. It accepts nil.
func (f *SharedFile) Release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // The file is read-only.
	}
}

// NewFileCache returns a cache that keeps up to capacity files of open.
func NewFileCache(capacity int, open func(number uint64) (vfs.File, error)) *FileCache {
	files, _ := simplelru.NewLRU[uint64, *SharedFile](capacity+1, nil) // It fails only for a size below 1.
	return &FileCache{open: open, capacity: capacity, files: files}
}

// ReadAt fills buffer from a file.
func (c *FileCache) ReadAt(number uint64, buffer []byte, offset int64) error {
	file, err := c.Acquire(number)
	if err != nil {
		return err
	}
	defer file.Release()
	if size, err := file.ReadAt(buffer, offset); size < len(buffer) {
		return err
	}
	return nil
}

// Acquire returns an open file, which the caller must release.
func (c *FileCache) Acquire(number uint64) (*SharedFile, error) {
	c.mutex.Lock()
	file, isCached := c.files.Get(number)
	evictionCount := c.evictionCount
	if isCached {
		file.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if isCached {
		return file, nil
	}
	opened, err := c.open(number)
	if err != nil {
		return nil, err
	}
	file = &SharedFile{File: opened}
	file.referenceCount.Add(1)
	var oldest *SharedFile
	c.mutex.Lock()
	// A file that was deleted meanwhile must not stay open, or it would keep its space.
	if c.evictionCount == evictionCount && !c.files.Contains(number) {
		file.referenceCount.Add(1)
		if c.files.Add(number, file); c.files.Len() > c.capacity {
			_, oldest, _ = c.files.RemoveOldest()
		}
	}
	c.mutex.Unlock()
	oldest.Release()
	return file, nil
}

// Evict closes a deleted file.
func (c *FileCache) Evict(number uint64) {
	c.mutex.Lock()
	file, _ := c.files.Peek(number)
	c.files.Remove(number)
	c.evictionCount++
	c.mutex.Unlock()
	file.Release()
}

// Close closes all files. No read may be in progress.
func (c *FileCache) Close() {
	for _, number := range c.files.Keys() {
		c.Evict(number)
	}
}

// CountFiles returns the number of files that the cache keeps open.
func (c *FileCache) CountFiles() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.files.Len()
}
