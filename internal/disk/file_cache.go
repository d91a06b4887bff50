package disk

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// fileCache keeps the most recently read of a series of numbered files open.
type fileCache struct {
	open     func(number uint64) (vfs.File, error)
	capacity int

	mutex sync.Mutex // Guards the fields below. No I/O happens under it.
	files *simplelru.LRU[uint64, *sharedFile]
	// evictionCount counts the calls of evict.
	evictionCount uint64
}

// sharedFile is closed when the cache and all readers have released it.
type sharedFile struct {
	vfs.File
	referenceCount atomic.Int32
}

// release accepts nil.
func (f *sharedFile) release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // The file is read-only.
	}
}

func newFileCache(capacity int, open func(number uint64) (vfs.File, error)) *fileCache {
	files, _ := simplelru.NewLRU[uint64, *sharedFile](capacity+1, nil) // It fails only for a size below 1.
	return &fileCache{open: open, capacity: capacity, files: files}
}

// readAt fills buffer from a file.
func (c *fileCache) readAt(number uint64, buffer []byte, offset int64) error {
	file, err := c.acquire(number)
	if err != nil {
		return err
	}
	defer file.release()
	if size, err := file.ReadAt(buffer, offset); size < len(buffer) {
		return err
	}
	return nil
}

func (c *fileCache) acquire(number uint64) (*sharedFile, error) {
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
	file = &sharedFile{File: opened}
	file.referenceCount.Add(1)
	var oldest *sharedFile
	c.mutex.Lock()
	// A file that was deleted meanwhile must not stay open, or it would keep its space.
	if c.evictionCount == evictionCount && !c.files.Contains(number) {
		file.referenceCount.Add(1)
		if c.files.Add(number, file); c.files.Len() > c.capacity {
			_, oldest, _ = c.files.RemoveOldest()
		}
	}
	c.mutex.Unlock()
	oldest.release()
	return file, nil
}

// evict closes a deleted file.
func (c *fileCache) evict(number uint64) {
	c.mutex.Lock()
	file, _ := c.files.Peek(number)
	c.files.Remove(number)
	c.evictionCount++
	c.mutex.Unlock()
	file.release()
}

// close closes all files. No read may be in progress.
func (c *fileCache) close() {
	for _, number := range c.files.Keys() {
		c.evict(number)
	}
}
