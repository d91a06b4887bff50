package disk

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

const fullSyncMessage = "syncing all files, because another program may have written them"

// syncCopiedFiles precedes the writable open of the index, which destroys the evidence. names is the content of the index
// directory, and isCreated says that this open has created it.
func (d *Disk) syncCopiedFiles(names []string, isCreated bool) error {
	if d.fileSystem.IsSimulated() || d.options.isDryRun {
		return nil
	}
	isOriginal := d.wasOpenedHere(names) || isCreated && d.directory.syncedStamp == d.openingStamp
	if !isOriginal || d.fileSystem.SyncPaths(d.listChangedPaths(names)) != nil {
		d.logger.Debug(fullSyncMessage)
		if err := syncAllFiles(d.fileSystem, d.path); err != nil {
			return err
		}
	}
	d.directory.syncedStamp = d.openingStamp
	return nil
}

// listChangedPaths returns the files and directories that have changed since the last write to the index, or more of them than drive.FS.SyncPaths accepts.
func (d *Disk) listChangedPaths(indexNames []string) (paths []string) {
	var lastWriteTime time.Time
	for _, name := range indexNames {
		// Even a read-only open truncates the lock file.
		if info, err := d.fileSystem.Stat(d.fileSystem.PathJoin(d.getIndexPath(), name)); err == nil && name != "LOCK" && info.ModTime().After(lastWriteTime) {
			lastWriteTime = info.ModTime()
		}
	}
	// The users of an entry report its errors.
	addIfChanged := func(path string) bool {
		info, err := d.fileSystem.Stat(path)
		isChanged := err == nil && !drive.GetChangeTime(info).Before(lastWriteTime)
		if isChanged {
			paths = append(paths, path)
		}
		return isChanged
	}
	addEntries := func(directory string) (names []string) {
		names, _ = d.fileSystem.List(directory)
		for _, name := range names {
			addIfChanged(d.fileSystem.PathJoin(directory, name))
		}
		return names
	}
	addIfChanged(d.path)
	addEntries(d.path)
	addEntries(d.getIndexPath())
	remainingCount := maxUnchangedShardCount
	for generation := range d.shards.CountGenerations() {
		root := d.shards.GetGenerationPath(generation)
		names, _ := d.fileSystem.List(root)
		for _, name := range names {
			if directory := d.fileSystem.PathJoin(root, name); len(paths) <= drive.MaxSyncedEntryCount && (addIfChanged(directory) || remainingCount > 0) {
				remainingCount -= len(addEntries(directory))
			}
		}
	}
	return paths
}

// syncAllFiles makes the disk directory at path durable.
func syncAllFiles(fileSystem *drive.FS, path string) error {
	if err := fileSystem.SyncEntries(path, identity.FileName, identity.BackupFileName, identity.IndexDirectory, identity.ShardDirectory, identity.QuarantineDirectory); err != nil {
		return fmt.Errorf("sync the files in %s: %w", path, err)
	}
	return nil
}
