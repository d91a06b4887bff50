package disk

import (
	"errors"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
)

// This file finds the space for a migration on a drive without a free byte.

// maxVersion1FlushBytes is more than the tables for the write-ahead logs of a version 1 index, and its new journal.
const maxVersion1FlushBytes = 32 << 20

// replaceIdentity is identity.Write for a drive that may be full. previous may be nil.
func replaceIdentity(fileSystem *drive.FS, path string, previous *identity.Identity, written identity.Identity) error {
	monitor := space.NewMonitor(fileSystem, path)
	if previous != nil && previous.FormatVersion == 1 && monitor.IsExhausted(maxVersion1FlushBytes) {
		// The open that follows reports any other error.
		if err := errors.Join(monitor.CreateBallastDirectory(), indexfs.FlushVersion1Logs(fileSystem, fileSystem.PathJoin(path, identity.IndexDirectory))); drive.IsOutOfSpace(err) {
			return err
		}
	} else if err := identity.Write(fileSystem, path, written); !drive.IsOutOfSpace(err) {
		return err
	}
	// The open that follows may need the last ballast files.
	if previous != nil && identity.Overwrite(fileSystem, path, written) == nil {
		return nil
	}
	if err := monitor.Refresh(payloadlog.MinFileSize, 0); err != nil && !drive.IsOutOfSpace(err) {
		return err
	}
	return identity.Write(indexfs.NewTracker(fileSystem, monitor), path, written)
}
