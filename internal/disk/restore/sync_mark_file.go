package restore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
)

const (
	// syncMarkReopenInterval bounds the time for which marks go to a file that was deleted or replaced.
	syncMarkReopenInterval = time.Second
	// SyncMarkSize is the size of the file.
	SyncMarkSize = 44
)

// SyncMark is a cursor that a disk's journal has synced. It is stored outside of the drive, so it reveals a rollback of the drive.
type SyncMark struct {
	diskapi.Cursor
	// FinishedRecovery and VotedBoot are those of the disk's state. A mark of release 0.3.0 lacks them, and has IsLegacy.
	FinishedRecovery uint64
	VotedBoot        uint32
	IsLegacy         bool
}

// SyncMarkFile holds the SyncMark of one disk. It is not safe for concurrent use.
type SyncMarkFile struct {
	fileSystem      vfs.FS
	directory, path string
	// file stays open for syncMarkReopenInterval from openTime.
	file     vfs.File
	openTime time.Time
}

// NewSyncMarkFile returns the file in directory for the disk id, and opens nothing.
func NewSyncMarkFile(fileSystem vfs.FS, directory string, clusterID [16]byte, id layout.DiskID) *SyncMarkFile {
	return &SyncMarkFile{fileSystem: fileSystem, directory: directory, path: fileSystem.PathJoin(directory, fmt.Sprintf("synced-%x-%d-%d", clusterID, id.Set, id.Index))}
}

// GetPath returns the path of the file.
func (f *SyncMarkFile) GetPath() string { return f.path }

// Read returns the zero value unless the file has an intact mark.
func (f *SyncMarkFile) Read() (mark SyncMark) {
	file, err := f.fileSystem.Open(f.path)
	if err != nil {
		return mark
	}
	defer file.Close()
	var content [SyncMarkSize]byte
	_, _ = io.ReadFull(file, content[:]) // The checksums reveal a short read.
	if binary.BigEndian.Uint64(content[16:]) == xxh3.Hash(content[:16]) {
		mark.Cursor = diskapi.Cursor{BootID: binary.BigEndian.Uint64(content[:]), Sequence: binary.BigEndian.Uint64(content[8:])}
	}
	if binary.BigEndian.Uint64(content[36:]) == xxh3.Hash(content[:36]) {
		mark.FinishedRecovery, mark.VotedBoot = binary.BigEndian.Uint64(content[24:]), binary.BigEndian.Uint32(content[32:])
	} else {
		mark.IsLegacy = mark.BootID != 0
	}
	return mark
}

func (f *SyncMarkFile) openForWrite() (vfs.File, error) {
	file, err := f.fileSystem.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil && f.fileSystem.MkdirAll(f.directory, drive.DirectoryMode) == nil {
		file, err = f.fileSystem.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	}
	return file, err
}

// Write stores mark without a sync, and leaves the file open until Close.
func (f *SyncMarkFile) Write(mark SyncMark) error {
	if f.file == nil || time.Since(f.openTime) >= syncMarkReopenInterval {
		f.Close()
		file, err := f.openForWrite()
		if err != nil {
			return err
		}
		f.file, f.openTime = file, time.Now()
	}
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, mark.BootID), mark.Sequence)
	content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(content, xxh3.Hash(content)), mark.FinishedRecovery)
	content = binary.BigEndian.AppendUint32(content, mark.VotedBoot)
	_, err := f.file.WriteAt(binary.BigEndian.AppendUint64(content, xxh3.Hash(content)), 0)
	if err != nil {
		f.Close()
	}
	return err
}

// Sync makes the last Write durable.
func (f *SyncMarkFile) Sync() error {
	file, err := f.fileSystem.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Close releases the descriptor of Write. The file stays usable.
func (f *SyncMarkFile) Close() {
	if f.file != nil {
		_ = f.file.Close() // A lost mark only fails to reveal a loss.
		f.file = nil
	}
}
