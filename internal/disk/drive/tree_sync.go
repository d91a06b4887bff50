package drive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MaxSyncedEntryCount is the most files and directories that SyncEntries syncs one by one.
const MaxSyncedEntryCount = 256

var errUnsuitableTree = errors.New("the tree has too many entries or a symbolic link")

// IsSimulated reports whether the file system is not the operating system's.
func (f *FS) IsSimulated() bool { return vfs.Root(f.FS) != vfs.Default }

// SyncEntries makes directory, its named entries and all below them durable, whichever program wrote them. An entry may be missing.
// Unless they are few, it syncs their whole file systems, which also waits for the writes of other programs.
// It has no effect on a simulated file system.
func (f *FS) SyncEntries(directory string, names ...string) error {
	if f.IsSimulated() {
		return nil
	}
	if f.syncEachEntry(directory, names) == nil {
		return nil
	}
	err := f.runOnOpenFile(directory, syncFileSystem)
	for _, name := range names {
		// A symbolic link may lead to another file system.
		if info, statErr := f.Stat(filepath.Join(directory, name)); statErr == nil && info.IsDir() {
			if syncErr := f.runOnOpenFile(filepath.Join(directory, name), syncFileSystem); !errors.Is(syncErr, fs.ErrPermission) {
				err = errors.Join(err, syncErr)
			}
		}
	}
	return err
}

func (f *FS) syncEachEntry(directory string, names []string) error {
	paths := []string{directory, filepath.Dir(directory)}
	addPath := func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if paths = append(paths, path); err == nil && (len(paths) > MaxSyncedEntryCount || entry.Type()&fs.ModeSymlink != 0) {
			return errUnsuitableTree
		}
		return err
	}
	for _, name := range names {
		if err := f.runOnPath(func() error { return filepath.WalkDir(filepath.Join(directory, name), addPath) }); err != nil {
			return err
		}
	}
	return f.SyncPaths(paths)
}

// SyncPaths syncs files and directories one by one. It skips missing ones, and fails without a sync if they are too many.
func (f *FS) SyncPaths(paths []string) error {
	if len(paths) > MaxSyncedEntryCount {
		return errUnsuitableTree
	}
	for _, path := range paths {
		// Closing any descriptor of Pebble's empty lock file would release the lock.
		if filepath.Base(path) == "LOCK" {
			continue
		}
		if err := f.runOnOpenFile(path, (*os.File).Sync); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (f *FS) runOnOpenFile(path string, run func(*os.File) error) error {
	return f.runOnPath(func() error {
		opened, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(run(opened), opened.Close())
	})
}
