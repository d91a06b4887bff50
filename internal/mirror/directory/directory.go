// Package directory is the side of a sync that is a directory tree.
//
// Every path is opened one validated segment at a time from the top directory's descriptor, without following
// symbolic links, so no name can reach a file outside the tree.
package directory

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/system/realpath"
)

// OwnName is the directory at the top that holds the state and the staged files. It is in no listing.
const OwnName = ".shardwalk"

// absent is the descriptor of a top directory that does not exist.
const absent = -1

// privateMode is that of the directories that hold the names or the content of other files.
const privateMode = 0o700

// Directory implements storage.Destination, whose writes need Prepare.
type Directory struct {
	// SkipsTree, if set, selects directories that a listing need not enter. Their names end in a slash.
	SkipsTree func(name []byte) bool
	// Peer is the other side, if that is a directory. A listing fails if it overlaps, and new directories get its permissions.
	Peer *Directory
	// IsDestination makes the times of a file count on every file system, as they do for a copy.
	IsDestination bool

	system System
	// path is absolute, and has no symbolic links.
	path string
	top  int
	// stages are the directories of the files that await Publish. Creations in one directory would wait for each other.
	stages      []int
	stagedCount atomic.Uint64
	// isSynced is false until the first Sync, because a run that was killed may have left changes.
	isSynced atomic.Bool
	// syncMutex guards syncErr, and makes a Sync wait for one in progress.
	syncMutex sync.Mutex
	// syncErr is permanent, because the kernel reports a failed write only once, and not which file has lost data.
	syncErr error
	// foldsNames means that the file system takes names of another case or normalization form for the same.
	foldsNames bool
	// syncsEachFile is set for a destination on which SyncAll may do nothing.
	syncsEachFile bool
	// keepsMarkers is set by Prepare.
	keepsMarkers bool
	trust        trustMap
	// probeName is unique to this run, and starts the name of each probe for an overlap. No listing has those.
	probeName string
	// mounts are opened once, by the first listing of Peer.
	mounts    []mount
	mountErr  error
	mountOnce sync.Once
}

// Open returns the directory at path, which need not exist. The caller closes it.
func Open(system System, path string) (*Directory, error) {
	realPath, err := resolvePath(path)
	if err != nil {
		return nil, err
	}
	directory := &Directory{system: system, path: realPath, probeName: OwnName + "-probe-" + rand.Text()}
	if err := directory.openTop(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return directory, nil
}

// resolvePath resolves the symbolic links in the part of path that exists. It does not clean path first, because "link/.." is not ".".
func resolvePath(path string) (string, error) {
	path, err := realpath.MakeAbsolute(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	parent, name := filepath.Split(strings.TrimRight(path, "/"))
	resolved, err = resolvePath(parent)
	if name == ".." && err == nil {
		return filepath.EvalSymlinks(path)
	}
	return filepath.Join(resolved, name), err
}

func (d *Directory) openTop() (err error) {
	if d.top, err = d.openDirectory(unix.AT_FDCWD, d.path); err != nil {
		d.top = absent
	}
	return d.wrapError("open", "", err)
}

// checkTop fails if the path no longer names the open directory, whose entries then say nothing about this side.
func (d *Directory) checkTop() error {
	if !d.Exists() {
		return nil
	}
	var isSame bool
	current, err := d.openDirectory(unix.AT_FDCWD, d.path)
	if err == nil {
		isSame, err = d.isSameDirectory(current, d.top)
		d.closeDirectory(current)
	}
	if !isSame && (err == nil || isMissing(err)) {
		return storage.Classify(fmt.Errorf("the directory %s was moved, replaced or unmounted during the sync", d), storage.ErrFatal)
	}
	return d.wrapError("stat", "", err)
}

func (d *Directory) isSameDirectory(first, second int) (bool, error) {
	var firstStat, secondStat unix.Stat_t
	err := errors.Join(d.system.StatOpen(first, &firstStat), d.system.StatOpen(second, &secondStat))
	return err == nil && firstStat.Dev == secondStat.Dev && firstStat.Ino == secondStat.Ino, err
}

// Exists reports whether the top directory does.
func (d *Directory) Exists() bool { return d.top != absent }

func (d *Directory) String() string { return d.path }

// IsDirectory returns true.
func (d *Directory) IsDirectory() bool { return true }

// HasOnlyMD5ETags returns false.
func (d *Directory) HasOnlyMD5ETags() bool { return false }

// HasBlockAPI returns false.
func (d *Directory) HasBlockAPI() bool { return false }

// FindName returns the name in the tree of the directory at path, if it lies within the tree.
func (d *Directory) FindName(path string) (name string, isInside bool) {
	realPath, err := resolvePath(path)
	name, isInside = strings.CutPrefix(realPath, strings.TrimSuffix(d.path, "/")+"/")
	return name + "/", isInside && err == nil
}

// Close releases the descriptors.
func (d *Directory) Close() {
	for _, stage := range d.stages {
		d.closeDirectory(stage)
	}
	for _, opened := range d.mounts {
		d.closeDirectory(opened.descriptor)
	}
	if d.Exists() {
		_ = d.system.Close(d.top) // It is read-only.
	}
}

func (d *Directory) openDirectory(parent int, name string) (int, error) {
	return d.system.Open(parent, name, unix.O_RDONLY|unix.O_DIRECTORY, 0)
}

func (d *Directory) closeDirectory(descriptor int) {
	if descriptor != d.top {
		_ = d.system.Close(descriptor) // It is read-only.
	}
}

func (d *Directory) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	wrapped := &fs.PathError{Op: operation, Path: strings.TrimSuffix(d.path+"/"+name, "/"), Err: err}
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return storage.Classify(wrapped, storage.ErrNoSpace)
	}
	return wrapped
}

// OpenOwn returns OwnName as a root, which the caller closes. With creates set, it creates that and the top directory.
func (d *Directory) OpenOwn(creates bool) (*os.Root, error) {
	if creates {
		if !d.Exists() {
			if err := errors.Join(os.MkdirAll(filepath.Dir(d.path), 0o777), os.MkdirAll(d.path, fs.FileMode(d.getNewMode(""))), d.openTop()); err != nil {
				return nil, err
			}
		}
		if err := d.system.MakeDirectory(d.top, OwnName, privateMode); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, d.wrapError("create", OwnName, err)
		}
	}
	path := filepath.Join(d.path, OwnName)
	if info, err := os.Lstat(path); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s must be a directory, and no symbolic link", path)
	}
	return os.OpenRoot(path)
}
