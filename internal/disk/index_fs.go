package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
)

const (
	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
	// filesPerCheck is the number of closed files that a health check looks at, in turn.
	filesPerCheck = 4
)

// indexFS is the file system of one boot's index directory, which holds Pebble's files, the journal and the payload
// log. It draws on the ballast when space runs out, and notices files that someone else deletes or truncates.
type indexFS struct {
	vfs.FS
	space *space.Monitor
	// verifyDirectory, once set, precedes each change of a directory entry: the path may lead to another disk by now.
	verifyDirectory atomic.Pointer[func() error]

	mutex sync.Mutex // Guards the fields below and those of the files. No I/O happens under it.
	files map[string]*trackedFile
	// tableBytes is the size of the finished tables among files.
	tableBytes uint64
	// uncheckedPaths is the rest of the current turn through files, and writablePaths has those that are open for writing.
	uncheckedPaths, writablePaths []string
}

// trackedFile is a file that must exist. No file of an index ever shrinks.
type trackedFile struct {
	minSize    int64
	tableBytes uint64
}

func (x *indexFS) track(path string) {
	defer x.measureTable(path)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.files[path] = new(trackedFile)
}

// beginChange precedes the replacement or removal of paths.
func (x *indexFS) beginChange(paths ...string) error {
	x.mutex.Lock()
	for _, path := range paths {
		if tracked := x.files[path]; tracked != nil {
			x.tableBytes -= tracked.tableBytes
			delete(x.files, path)
		}
	}
	x.mutex.Unlock()
	if verify := x.verifyDirectory.Load(); verify != nil {
		return (*verify)()
	}
	return nil
}

// verifyFiles checks the files that are open for writing, and the next few of the others. An open file outlives
// its name, so writes to a deleted journal would keep succeeding. The next open decides whether anything is lost.
func (x *indexFS) verifyFiles() error {
	x.mutex.Lock()
	if len(x.uncheckedPaths) == 0 {
		x.uncheckedPaths = slices.Sorted(maps.Keys(x.files))
	}
	count := min(filesPerCheck, len(x.uncheckedPaths))
	paths := slices.Concat(x.writablePaths, x.uncheckedPaths[:count])
	x.uncheckedPaths = x.uncheckedPaths[count:]
	x.mutex.Unlock()
	for _, path := range paths {
		if err := x.verifyFile(path); err != nil {
			return err
		}
	}
	return nil
}

func (x *indexFS) verifyFile(path string) error {
	x.mutex.Lock()
	tracked, minSize := x.files[path], int64(0)
	if tracked != nil {
		minSize = tracked.minSize
	}
	x.mutex.Unlock()
	info, err := x.Stat(path)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	switch {
	case tracked == nil || x.files[path] != tracked:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s was deleted while the disk was in use", path)
	case err != nil:
		return err
	case info.Size() < minSize:
		return fmt.Errorf("%s was truncated from %d to %d bytes while the disk was in use", path, minSize, info.Size())
	}
	tracked.minSize = max(tracked.minSize, info.Size())
	return nil
}

// measureTable counts the file at path in tableBytes, if it is a table. A table that cannot be measured fails its next check.
func (x *indexFS) measureTable(path string) {
	if !strings.HasSuffix(path, tableSuffix) {
		return
	}
	info, err := x.Stat(path)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if tracked := x.files[path]; tracked != nil && err == nil {
		x.tableBytes, tracked.tableBytes = x.tableBytes+uint64(info.Size())-tracked.tableBytes, uint64(info.Size())
	}
}

func (x *indexFS) getTableBytes() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.tableBytes
}

// selectBallast returns the shares of a file in order of preference.
func (x *indexFS) selectBallast(name string, category vfs.DiskWriteCategory) []space.Share {
	use := space.ForMetadata
	switch {
	case category == payloadlog.WriteCategory:
		use = space.ForPayloads
	case category == journal.WriteCategory:
		use = space.ForJournal
	case category == compactionWriteCategory:
		use = space.ForCompaction
	case strings.HasSuffix(name, tableSuffix):
		use = space.ForFlush
	}
	return x.space.SelectBallast(use)
}

func (x *indexFS) openForWrite(name string, category vfs.DiskWriteCategory, open func(*indexFile) (vfs.File, error)) (_ vfs.File, err error) {
	if err := x.beginChange(name); err != nil {
		return nil, err
	}
	file := &indexFile{owner: x, path: name, category: category}
	if file.File, err = open(file); err != nil {
		return nil, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.files[name], x.writablePaths = new(trackedFile), append(x.writablePaths, name)
	return file, nil
}

func (x *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return x.openForWrite(name, category, func(file *indexFile) (vfs.File, error) {
		// Pebble would otherwise make a marker durable together with the MANIFEST that it names, in either order.
		if strings.HasPrefix(x.PathBase(name), "marker.") {
			if err := drive.SyncDirectory(x.FS, x.PathDir(name)); err != nil {
				return nil, err
			}
		}
		// A segment may be much smaller than a ballast file, so it takes one whole only if it must.
		share := x.selectBallast(name, category)[0]
		if x.space.IsExhausted(share.GetFileSize()) && (category != journal.WriteCategory || x.space.HasSuperuserDeficit()) {
			if path, isTaken := share.TakeFile(); isTaken {
				return x.FS.ReuseForWrite(path, name, category)
			}
		}
		created, err := x.FS.Create(name, category)
		for drive.IsOutOfSpace(err) && file.releaseBallast() {
			created, err = x.FS.Create(name, category)
		}
		return created, err
	})
}

// Open presents Pebble's OPTIONS file as empty. Pebble reads it only to compare it with its options, which never
// change incompatibly, and then writes a new one. Damage there must not cost the index (I18).
func (x *indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(x.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := x.FS.Open(name, options...)
	// A directory that has replaced this one can have an intact table of that name, whose keys would pass for this index's (I12).
	if verify := x.verifyDirectory.Load(); err == nil && verify != nil && strings.HasSuffix(name, tableSuffix) {
		if err := (*verify)(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

func (x *indexFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return x.openForWrite(name, category, func(*indexFile) (vfs.File, error) { return x.FS.OpenReadWrite(name, category, options...) })
}

func (x *indexFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := x.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return x.OpenReadWrite(newName, category)
}

func (x *indexFS) Remove(name string) error {
	if err := x.beginChange(name); err != nil {
		return err
	}
	err := drive.RemoveFile(x.FS, name)
	// What an open has taken from the ballast must return to it before a waiting flush takes the space.
	if err == nil && isOpeningFile(x.PathBase(name)) {
		x.space.RestoreSmallBallast()
	}
	return drive.IgnoreNotExist(err)
}

// isOpeningFile reports whether each open of the index replaces the file with the given name.
func isOpeningFile(name string) bool {
	return strings.HasPrefix(name, manifestPrefix) || strings.HasPrefix(name, "OPTIONS-") || strings.HasPrefix(name, "marker.") || isPebbleLog(name)
}

// removePreviousManifest removes a MANIFEST that Pebble keeps only for debugging, and reports whether there was one.
func (x *indexFS) removePreviousManifest(directory string) bool {
	names, _ := x.List(directory) // The caller reports the lack of space.
	manifests, selected := drive.ParseFileNumbers(names, manifestPrefix), drive.ParseFileNumbers(listSelectedManifests(names), manifestPrefix)
	if len(manifests) == 0 || len(selected) == 0 || manifests[0] >= selected[0] {
		return false
	}
	path := x.PathJoin(directory, fmt.Sprintf("%s%06d", manifestPrefix, manifests[0]))
	return x.beginChange(path) == nil && drive.SyncDirectory(x.FS, directory) == nil && x.FS.Remove(path) == nil
}

func (x *indexFS) Rename(oldName, newName string) error {
	err := x.beginChange(oldName, newName)
	if err == nil {
		err = x.FS.Rename(oldName, newName)
	}
	if err == nil {
		x.track(newName)
	}
	return err
}

func (x *indexFS) Unwrap() vfs.FS { return x.FS }

// indexFile is a file of an indexFS that is open for writing.
type indexFile struct {
	vfs.File
	owner    *indexFS
	path     string
	category vfs.DiskWriteCategory
}

// releaseBallast frees the space of one ballast file, and reports whether there was one.
func (f *indexFile) releaseBallast() bool {
	if strings.HasPrefix(f.owner.PathBase(f.path), manifestPrefix) && f.owner.removePreviousManifest(f.owner.PathDir(f.path)) {
		return true
	}
	for _, share := range f.owner.selectBallast(f.path, f.category) {
		if path, isTaken := share.TakeFile(); isTaken {
			return f.owner.FS.Remove(path) == nil
		}
	}
	return false
}

// writeAll calls write for the rest of data until it succeeds, or fails for another reason than space that makeSpace can free.
func writeAll(data []byte, write func(rest []byte) (int, error), makeSpace func() bool) (writtenSize int, _ error) {
	for {
		size, err := write(data[writtenSize:])
		if writtenSize += size; !drive.IsOutOfSpace(err) || !makeSpace() {
			return writtenSize, err
		}
	}
}

// makeSpace keeps the ballast if its blocks would go to the superuser.
func (f *indexFile) makeSpace() bool {
	return !f.owner.space.HasSuperuserDeficit() && f.releaseBallast()
}

func (f *indexFile) Write(data []byte) (int, error) { return writeAll(data, f.File.Write, f.makeSpace) }

func (f *indexFile) WriteAt(data []byte, offset int64) (int, error) {
	return writeAll(data, func(rest []byte) (int, error) { return f.File.WriteAt(rest, offset+int64(len(data)-len(rest))) }, f.makeSpace)
}

func (f *indexFile) Close() error {
	f.owner.mutex.Lock()
	f.owner.writablePaths = slices.DeleteFunc(f.owner.writablePaths, func(path string) bool { return path == f.path })
	f.owner.mutex.Unlock()
	f.owner.measureTable(f.path)
	return f.File.Close()
}
