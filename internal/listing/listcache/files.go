package listcache

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
)

const (
	// A saved file is fileMagic, an encoded entry and a checksum of both that is keyed to the cluster.
	fileMagic    = "SWBLOCK\x03" // The last byte is the format version.
	checksumSize = 8
	fileSuffix   = ".block"
	maxFileSize  = 256 << 20
	saveBacklog  = 16
	// filePageSize is the unit in which a file system allocates space.
	filePageSize = 4096
)

var errBadFile = errors.New("saved block is corrupted, of another cluster or of another format version")

// fileTier saves blocks in the cache directory, up to a size. Nothing depends on it: a file that is
// missing, unwritable or corrupted costs one walk. Files are not synced; the checksum rejects a torn one.
type fileTier struct {
	fileSystem vfs.FS
	directory  string
	capacity   int64
	layout     *layout.Layout
	logger     *slog.Logger
	metrics    *metrics
	backlog    chan *entry

	mutex sync.Mutex // guards size and sizes
	size  int64
	sizes *simplelru.LRU[string, int64]
}

func newFileTier(options *Options, metrics *metrics) *fileTier {
	tier := &fileTier{
		fileSystem: options.FileSystem, directory: options.Directory, capacity: options.FileBytes,
		layout: options.Client.Layout, logger: options.Logger, metrics: metrics, backlog: make(chan *entry, saveBacklog),
	}
	tier.sizes, _ = simplelru.NewLRU[string, int64](math.MaxInt, nil) // It fails only for a size below 1.
	if tier.directory == "" {
		tier.capacity = 0
		return tier
	}
	names, _ := tier.fileSystem.List(tier.directory) // A missing directory is created by the first save.
	for _, name := range names {
		if info, err := tier.fileSystem.Stat(tier.getPath(name)); err == nil && strings.HasSuffix(name, fileSuffix) {
			tier.addFile(name, info.Size())
		}
	}
	return tier
}

func (f *fileTier) getName(key blockKey) string {
	return fmt.Sprintf("%016x-%016x%s", key.bucket, f.layout.HashName(uint64(key.bucket), key.start), fileSuffix)
}

func (f *fileTier) getPath(name string) string { return f.fileSystem.PathJoin(f.directory, name) }

func roundUpToPages(size int64) int64 { return (size + filePageSize - 1) / filePageSize * filePageSize }

// addFile accounts for a file and evicts the least recently used ones beyond the capacity.
func (f *fileTier) addFile(name string, size int64) {
	f.mutex.Lock()
	previousSize, _ := f.sizes.Peek(name)
	f.sizes.Add(name, size)
	f.size += roundUpToPages(size) - roundUpToPages(previousSize)
	f.mutex.Unlock()
	f.shrink(f.capacity)
}

func (f *fileTier) shrink(capacity int64) {
	var evicted []string
	f.mutex.Lock()
	for f.size > capacity {
		name, size, _ := f.sizes.RemoveOldest()
		f.size, evicted = f.size-roundUpToPages(size), append(evicted, name)
	}
	f.mutex.Unlock()
	for _, name := range evicted {
		_ = f.fileSystem.Remove(f.getPath(name)) // The file may already be gone with its directory.
	}
}

func (f *fileTier) getSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.size
}

// saveLater queues a block for saving, unless the directory is too slow to keep up.
func (f *fileTier) saveLater(saved *entry) {
	if saved.Block.GetMemorySize() <= f.capacity {
		select {
		case f.backlog <- saved:
		default:
		}
	}
}

func (f *fileTier) runSaver(ctx context.Context) {
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case saved := <-f.backlog:
			err := f.save(saved)
			if err != nil {
				f.metrics.fileErrors.Inc()
				if !hasFailed {
					f.logger.Warn("cannot save listing blocks; listings continue without them", "directory", f.directory, "error", err)
				}
			}
			hasFailed = err != nil
		}
	}
}

func (f *fileTier) save(saved *entry) error {
	content, name := encodeFile(saved, f.layout.HashName(0, fileMagic)), f.getName(saved.getKey())
	size := int64(len(content))
	if err := f.fileSystem.MkdirAll(f.directory, 0o700); err != nil {
		return err
	}
	file, err := f.fileSystem.Create(f.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	f.addFile(name, size)
	return errors.Join(err, file.Close())
}

// load returns the saved block of key, or nil.
func (f *fileTier) load(key blockKey) *entry {
	name := f.getName(key)
	f.mutex.Lock()
	size, isSaved := f.sizes.Get(name)
	f.mutex.Unlock()
	if !isSaved || size > maxFileSize {
		return nil
	}
	loaded, err := f.readFile(name, size)
	if err != nil || loaded.getKey() != key {
		f.metrics.fileErrors.Inc()
		return nil
	}
	f.metrics.fileLoads.Inc()
	return loaded
}

func (f *fileTier) readFile(name string, size int64) (*entry, error) {
	file, err := f.fileSystem.Open(f.getPath(name))
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(file, content)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return decodeFile(content, f.layout.HashName(0, fileMagic))
}

func encodeFile(saved *entry, seed uint64) []byte {
	content, _ := saved.MarshalMsg([]byte(fileMagic)) // No field of an entry can fail to encode.
	return binary.BigEndian.AppendUint64(content, xxh3.HashSeed(content, seed))
}

func decodeFile(content []byte, seed uint64) (*entry, error) {
	end := len(content) - checksumSize
	if end < len(fileMagic) || !bytes.HasPrefix(content, []byte(fileMagic)) || binary.BigEndian.Uint64(content[end:]) != xxh3.HashSeed(content[:end], seed) {
		return nil, errBadFile
	}
	loaded := new(entry)
	if _, err := loaded.UnmarshalMsg(content[len(fileMagic):end]); err != nil || loaded.Block == nil {
		return nil, errBadFile
	}
	return loaded, nil
}
