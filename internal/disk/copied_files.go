package disk

import (
	"fmt"

	"shardwalk/internal/disk/drive"
)

// syncCopiedFiles makes the files of a restored or moved directory durable, because a copying tool leaves them in the
// page cache, and every later write depends on them (I1). It returns the value for protocolState.SyncedStamp.
func (d *Disk) syncCopiedFiles(state *protocolState) (stamp int64, _ error) {
	// rsync skips an unchanged identity file, but replaces the manifest's tail, which the disk only overwrites.
	stamp = d.openingStamp
	if tail, err := d.fileSystem.Open(d.fileSystem.PathJoin(d.getIndexPath(), manifestTailName)); err == nil {
		stamp += drive.GetCreationTime(tail).UnixNano()
		_ = tail.Close() // The file is read-only.
	}
	if stamp == state.SyncedStamp || d.options.isPreview {
		return stamp, nil
	}
	if err := d.fileSystem.SyncEntries(d.path, identityFile, identityBackupFile, indexDirectory, shardDirectory, quarantineDirectory); err != nil {
		return 0, fmt.Errorf("sync the files in %s: %w", d.path, err)
	}
	return stamp, nil
}
