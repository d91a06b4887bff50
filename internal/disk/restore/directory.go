// Package restore has the evidence that a disk directory was copied, restored from a backup or rolled back (I12): creation stamps,
// the markers of each open, the file list of a clean stop and the sync mark. It refuses a directory with the files of two copies, unless
// it can tell which files are those of the last written one.
package restore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/journal"
)

// Directory is a disk directory during and after one open.
type Directory struct {
	FS   *drive.FS
	Path string
	// IndexFS and Guard are the file systems of the boot's index.
	IndexFS vfs.FS
	Guard   *indexfs.Guard
	// VerifyOpeningStamp fails unless Path leads to the directory with which the open began.
	VerifyOpeningStamp func() error
	// DecodeAnchor decodes a value of keyspace.Checkpoint.
	DecodeAnchor func([]byte) (journal.Anchor, error)
	// DecodeSequence returns the sequence number of an entry of the journal.
	DecodeSequence func(journal.Entry) uint64
}

func (d *Directory) getIndexPath() string {
	return d.FS.PathJoin(d.Path, identity.IndexDirectory)
}
