package indexfs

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
	// CompactionWriteCategory is the category of the files that Pebble's compactions write.
	CompactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
	// filesPerCheck is the number of closed files that a health check looks at, in turn.
	filesPerCheck = 4
)

// Tracker is the file system of one boot's index directory, which holds Pebble's files, the journal and the payload
// log. It draws on the ballast when space runs out, and notices files that someone else deletes or truncates.
type Tracker struct {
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

// NewTracker returns a tracker without files, which draws on the ballast of monitor.
func NewTracker(fileSystem vfs.FS, monitor *space.Monitor) *Tracker {
	return &Tracker{FS: fileSystem, space: monitor, files: map[string]*trackedFile{}}
}

// SetDirectoryCheck makes verify precede each later change of a directory entry, and follow each open of a table.
func (t *Tracker) SetDirectoryCheck(verify func() error) { t.verifyDirectory.Store(&verify) }

// Track makes VerifyFiles cover an existing file.
func (t *Tracker) Track(path string) {
	defer t.measureTable(path)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.files[path] = new(trackedFile)
}

// Untrack makes VerifyFiles skip the file at path.
func (t *Tracker) Untrack(path string) {
	_ = t.beginChange(path) // Nothing changes in the directory.
}

// beginChange precedes the replacement or removal of paths.
func (t *Tracker) beginChange(paths ...string) error {
	t.mutex.Lock()
	for _, path := range paths {
		if tracked := t.files[path]; tracked != nil {
			t.tableBytes -= tracked.tableBytes
			delete(t.files, path)
		}
	}
	t.mutex.Unlock()
	if verify := t.verifyDirectory.Load(); verify != nil {
		return (*verify)()
	}
	return nil
}

// VerifyFiles checks the files that are open for writing, and the next few of the others. An open file outlives
// its name, so writes to a deleted journal would keep succeeding. The next open decides whether anything is lost.
func (t *Tracker) VerifyFiles() error {
	t.mutex.Lock()
	if len(t.uncheckedPaths) == 0 {
		t.uncheckedPaths = slices.Sorted(maps.Keys(t.files))
	}
	count := min(filesPerCheck, len(t.uncheckedPaths))
	paths := slices.Concat(t.writablePaths, t.uncheckedPaths[:count])
	t.uncheckedPaths = t.uncheckedPaths[count:]
	t.mutex.Unlock()
	for _, path := range paths {
		if err := t.verifyFile(path); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tracker) verifyFile(path string) error {
	t.mutex.Lock()
	tracked, minSize := t.files[path], int64(0)
	if tracked != nil {
		minSize = tracked.minSize
	}
	t.mutex.Unlock()
	info, err := t.Stat(path)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case tracked == nil || t.files[path] != tracked:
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
func (t *Tracker) measureTable(path string) {
	if !strings.HasSuffix(path, TableSuffix) {
		return
	}
	info, err := t.Stat(path)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked := t.files[path]; tracked != nil && err == nil {
		t.tableBytes, tracked.tableBytes = t.tableBytes+uint64(info.Size())-tracked.tableBytes, uint64(info.Size())
	}
}

// GetTableBytes returns the size of the finished tables.
func (t *Tracker) GetTableBytes() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tableBytes
}

// selectBallast returns the shares of a file in order of preference.
func (t *Tracker) selectBallast(name string, category vfs.DiskWriteCategory) []space.Share {
	use := space.ForMetadata
	switch {
	case category == payloadlog.WriteCategory:
		use = space.ForPayloads
	case category == journal.WriteCategory:
		use = space.ForJournal
	case category == CompactionWriteCategory:
		use = space.ForCompaction
	case strings.HasSuffix(name, TableSuffix):
		use = space.ForFlush
	}
	return t.space.SelectBallast(use)
}

func (t *Tracker) openForWrite(name string, category vfs.DiskWriteCategory, open func(*indexFile) (vfs.File, error)) (_ vfs.File, err error) {
	if err := t.beginChange(name); err != nil {
		return nil, err
	}
	file := &indexFile{owner: t, path: name, category: category}
	if file.File, err = open(file); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.files[name], t.writablePaths = new(trackedFile), append(t.writablePaths, name)
	return file, nil
}

// Create tracks the new file, and takes its space from the ballast if necessary.
func (t *Tracker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return t.openForWrite(name, category, func(file *indexFile) (vfs.File, error) {
		// Pebble would otherwise make a marker durable together with the MANIFEST that it names, in either order.
		if strings.HasPrefix(t.PathBase(name), "marker.") {
			if err := drive.SyncDirectory(t.FS, t.PathDir(name)); err != nil {
				return nil, err
			}
		}
		// A segment may be much smaller than a ballast file, so it takes one whole only if it must.
		share := t.selectBallast(name, category)[0]
		if t.space.IsExhausted(share.GetFileSize()) && (category != journal.WriteCategory || t.space.HasSuperuserDeficit()) {
			if path, isTaken := share.TakeFile(); isTaken {
				return t.FS.ReuseForWrite(path, name, category)
			}
		}
		created, err := t.FS.Create(name, category)
		for drive.IsOutOfSpace(err) && file.releaseBallast() {
			created, err = t.FS.Create(name, category)
		}
		return created, err
	})
}

// Open presents Pebble's OPTIONS file as empty. Pebble reads it only to compare it with its options, which never
// change incompatibly, and then writes a new one. Damage there must not cost the index (I18).
func (t *Tracker) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(t.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := t.FS.Open(name, options...)
	// A directory that has replaced this one can have an intact table of that name, whose keys would pass for this index's (I12).
	if verify := t.verifyDirectory.Load(); err == nil && verify != nil && strings.HasSuffix(name, TableSuffix) {
		if err := (*verify)(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

// OpenReadWrite tracks the file.
func (t *Tracker) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return t.openForWrite(name, category, func(*indexFile) (vfs.File, error) { return t.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite is Rename and OpenReadWrite.
func (t *Tracker) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := t.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return t.OpenReadWrite(newName, category)
}

// Remove stops tracking the file. A missing file is no error.
func (t *Tracker) Remove(name string) error {
	if err := t.beginChange(name); err != nil {
		return err
	}
	err := drive.RemoveFile(t.FS, name)
	// What an open has taken from the ballast must return to it before a waiting flush takes the space.
	if err == nil && isOpeningFile(t.PathBase(name)) {
		t.space.RestoreSmallBallast()
	}
	return drive.IgnoreNotExist(err)
}

// removePreviousManifest removes a MANIFEST that Pebble keeps only for debugging, and reports whether there was one.
func (t *Tracker) removePreviousManifest(directory string) bool {
	names, _ := t.List(directory) // The caller reports the lack of space.
	manifests, selected := drive.ParseFileNumbers(names, ManifestPrefix), drive.ParseFileNumbers(ListSelectedManifests(names), ManifestPrefix)
	if len(manifests) == 0 || len(selected) == 0 || manifests[0] >= selected[0] {
		return false
	}
	path := t.PathJoin(directory, fmt.Sprintf("%s%06d", ManifestPrefix, manifests[0]))
	return t.beginChange(path) == nil && drive.SyncDirectory(t.FS, directory) == nil && t.FS.Remove(path) == nil
}

// Rename tracks the file under newName.
func (t *Tracker) Rename(oldName, newName string) error {
	err := t.beginChange(oldName, newName)
	if err == nil {
		err = t.FS.Rename(oldName, newName)
	}
	if err == nil {
		t.Track(newName)
	}
	return err
}

func (t *Tracker) Unwrap() vfs.FS { return t.FS }

// indexFile is a file of an Tracker that is open for writing.
type indexFile struct {
	vfs.File
	owner    *Tracker
	path     string
	category vfs.DiskWriteCategory
}

// ShareBallast returns file, which need not be in the index directory, with writes that draw on the ballast like a compaction.
func (t *Tracker) ShareBallast(file vfs.File) vfs.File {
	return &indexFile{File: file, owner: t, category: CompactionWriteCategory}
}

// releaseBallast frees the space of one ballast file, and reports whether there was one.
func (f *indexFile) releaseBallast() bool {
	if strings.HasPrefix(f.owner.PathBase(f.path), ManifestPrefix) && f.owner.removePreviousManifest(f.owner.PathDir(f.path)) {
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
