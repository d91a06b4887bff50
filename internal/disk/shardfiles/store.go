// Package shardfiles stores the shards of large objects, one file for each segment of a write. A file counts as held
// only once it is whole and synced, and is deleted only if the index does not list it and no transfer has a lease on it.
package shardfiles

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
)

// Environment is what a Store needs from its disk.
type Environment struct {
	FS vfs.FS
	// Path is the disk directory.
	Path string
	// MaxWriterCount bounds the files that stay open for writing.
	MaxWriterCount int
	BadSectors     *badsector.Table
	// LookUpReferences reads the index.
	LookUpReferences func(record.WriteID) (References, error)
	// VerifyDirectory fails unless Path still leads to the open disk.
	VerifyDirectory func() error
	// ContainError takes the disk offline unless its argument is nil or an *rpc.Error. It returns diskapi.ErrOffline for an offline disk.
	ContainError func(error) error
	// NoteFailedRead has a shard file rebuilt, if the disk claims to have it.
	NoteFailedRead func(diskapi.SegmentID, error)
	// CountReadError and LogFailedRemoval report errors that leave the disk online. The second accepts nil.
	CountReadError, LogFailedRemoval func(error)
	// ShareBallast returns a file whose writes may take space from the ballast.
	ShareBallast func(vfs.File) vfs.File
	// ApplySlowdown prolongs an operation that began at its argument, if that fault is injected.
	ApplySlowdown func(time.Time) time.Duration
}

// Store holds a disk's shard files. The index alone says which files are needed: every file that is
// written, released or found at boot becomes a candidate, and is deleted at its deadline unless the index lists it.
type Store struct {
	disk       Environment
	fileSystem vfs.FS
	root       string
	// generation receives the files that this boot writes.
	generation         int
	isDirectoryCreated [256]atomic.Bool
	// writerCount counts the files that are open for writing.
	writerCount atomic.Int64
	// lastCollection is the end of the last CollectExpired, which deletes nothing before resumeTime. Both belong to its caller.
	lastCollection, resumeTime time.Time
	// hasRunMaintenance is set after this boot's first step of the maintenance, which includes the search for leftovers.
	hasRunMaintenance atomic.Bool

	mutex      sync.Mutex // Guards the fields below, and those of the candidates.
	candidates map[record.WriteID]*candidate
	// reclaimDeadline is the latest deadline of the files of out-of-range keys and of leftovers. collectedUntil is the start
	// of the last CollectExpired that was free to delete, and has finished.
	reclaimDeadline, collectedUntil time.Time
}

// NewStore returns the store of one boot.
func NewStore(disk Environment) *Store {
	return &Store{disk: disk, fileSystem: disk.FS, root: disk.FS.PathJoin(disk.Path, identity.ShardDirectory), candidates: map[record.WriteID]*candidate{}}
}
