package disk

import (
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/disk/drive"
)

// ownChangeMargin is how long after its last write to the index a killed disk has typically still created or removed shard files.
const ownChangeMargin = time.Second

// syncOverwrittenFiles covers the copies that keep the stamp of syncCopiedFiles, such as those of rsync --inplace.
// It precedes the writable open of the index, which destroys the evidence. names is the content of the index directory.
func (d *Disk) syncOverwrittenFiles(names []string) error {
	// Each open replaces the manifest marker, so any return to an earlier boot has to create that file again.
	if d.fileSystem.IsSimulated() || d.wasOpenedHere(names) && !d.hasChangesAfterLastWrite(names) {
		// A shard file that was overwritten in place leaves no such sign. Without one, a failure is no reason to stay offline.
		if !d.IsReopened() && !d.options.isPreview {
			if err := d.fileSystem.SyncDedicatedFileSystem(); err != nil {
				d.logger.Warn("cannot sync the drive, so files that another program has just written may not be durable", "error", err)
			}
		}
		return nil
	}
	return d.syncAllFiles()
}

// hasChangesAfterLastWrite reports whether an index file or a directory of shard files has changed after the last write to the index.
func (d *Disk) hasChangesAfterLastWrite(names []string) bool {
	var lastWriteTime, lastChangeTime time.Time
	visitEntries := func(directory string, names []string) {
		for _, name := range names {
			info, err := d.fileSystem.Stat(d.fileSystem.PathJoin(directory, name))
			// Even a read-only open truncates the lock file. The users of any other entry report its error.
			if err != nil || name == "LOCK" {
				continue
			}
			lastChangeTime = slices.MaxFunc([]time.Time{lastChangeTime, getChangeTime(info)}, time.Time.Compare)
			if directory == d.getIndexPath() && info.ModTime().After(lastWriteTime) {
				lastWriteTime = info.ModTime()
			}
		}
	}
	visitEntries(d.getIndexPath(), names)
	for generation := range d.shards.generation + 1 {
		directoryNames, _ := d.fileSystem.List(d.shards.getGenerationPath(generation)) // It may be missing.
		visitEntries(d.shards.getGenerationPath(generation), directoryNames)
	}
	return lastChangeTime.Sub(lastWriteTime) > ownChangeMargin
}

// syncCopiedFiles makes the files of a restored or moved directory durable, because a copying tool leaves them in the
// page cache, and every later write depends on them (I1). It returns the value for protocolState.SyncedStamp.
func (d *Disk) syncCopiedFiles(state *protocolState) (stamp int64, _ error) {
	// rsync skips an unchanged identity file, but replaces the manifest's tail, which the disk only overwrites.
	stamp = d.openingStamp
	if tail, err := d.fileSystem.Open(d.fileSystem.PathJoin(d.getIndexPath(), manifestTailName)); err == nil {
		stamp += drive.GetCreationTime(tail).UnixNano()
		_ = tail.Close() // The file is read-only.
	}
	if stamp == state.SyncedStamp {
		return stamp, nil
	}
	return stamp, d.syncAllFiles()
}

// syncAllFiles syncs at most once in an open.
func (d *Disk) syncAllFiles() error {
	if d.hasSyncedAllFiles || d.options.isPreview {
		return nil
	}
	if err := d.fileSystem.SyncEntries(d.path, identityFile, identityBackupFile, indexDirectory, shardDirectory, quarantineDirectory); err != nil {
		return fmt.Errorf("sync the files in %s: %w", d.path, err)
	}
	d.hasSyncedAllFiles = true
	return nil
}
