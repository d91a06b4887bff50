// Package salvage finds payloads without their index (I18), in the files of every format version. It quarantines a
// discarded index, converts its files so that each payload is contiguous, and scans them. It changes no index.
package salvage

import (
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
)

// Reader finds payloads in the files of one disk directory.
type Reader struct {
	FS         *drive.FS
	Path       string
	Layout     *layout.Layout
	DiskIndex  layout.DiskIndex
	Log        *payloadlog.Log
	Guard      *indexfs.Guard
	Space      *space.Monitor
	BadSectors *badsector.Table
	// CountReadError reports an error that leaves the disk online.
	CountReadError func(error)
	// VerifyOpeningStamp fails unless Path leads to the directory with which the open began.
	VerifyOpeningStamp func() error
	// CheckRead returns nil for nil, and for a read error whose bytes may be discarded.
	CheckRead func(error) error
	// CheckInaccessibleEntry returns nil if a quarantined file or directory whose lookup has failed may be skipped.
	CheckInaccessibleEntry func(error) error
}
