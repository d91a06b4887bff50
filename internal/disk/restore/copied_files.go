package restore

import (
	"fmt"
	"time"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
)

// A copying tool leaves its files in the page cache, and every later write depends on them (I1). So an open syncs what
// another program may have written. A sync of the whole file system also waits for all other programs, so a restart needs none.

// maxUnchangedShardCount bounds the files that an open inspects in unchanged directories, where only an overwrite in place can hide.
const maxUnchangedShardCount = 4096

// ListChangedPaths returns the files and directories that have changed since the last write to the index, or more of them than drive.FS.SyncPaths accepts.
// shardRoots are the directories whose subdirectories have shard files.
func (d *Directory) ListChangedPaths(indexNames, shardRoots []string) (paths []string) {
	var lastWriteTime time.Time
	for _, name := range indexNames {
		// Even a read-only open truncates the lock file.
		if info, err := d.FS.Stat(d.FS.PathJoin(d.getIndexPath(), name)); err == nil && name != "LOCK" && info.ModTime().After(lastWriteTime) {
			lastWriteTime = info.ModTime()
		}
	}
	// The users of an entry report its errors.
	addIfChanged := func(path string) bool {
		info, err := d.FS.Stat(path)
		isChanged := err == nil && !drive.GetChangeTime(info).Before(lastWriteTime)
		if isChanged {
			paths = append(paths, path)
		}
		return isChanged
	}
	addEntries := func(directory string) (names []string) {
		names, _ = d.FS.List(directory)
		for _, name := range names {
			addIfChanged(d.FS.PathJoin(directory, name))
		}
		return names
	}
	addIfChanged(d.Path)
	addEntries(d.Path)
	addEntries(d.getIndexPath())
	remainingCount := maxUnchangedShardCount
	for _, root := range shardRoots {
		names, _ := d.FS.List(root)
		for _, name := range names {
			if directory := d.FS.PathJoin(root, name); len(paths) <= drive.MaxSyncedEntryCount && (addIfChanged(directory) || remainingCount > 0) {
				remainingCount -= len(addEntries(directory))
			}
		}
	}
	return paths
}

// SyncAllFiles makes the disk directory at path durable.
func SyncAllFiles(fileSystem *drive.FS, path string) error {
	if err := fileSystem.SyncEntries(path, identity.FileName, identity.BackupFileName, identity.IndexDirectory, identity.ShardDirectory, identity.QuarantineDirectory); err != nil {
		return fmt.Errorf("sync the files in %s: %w", path, err)
	}
	return nil
}
