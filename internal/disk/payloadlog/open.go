package payloadlog

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/badsector"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
)

// Options configures a Log.
type Options struct {
	// FS is for changes, and ReadFS for the reads of payloads.
	FS, ReadFS vfs.FS
	Directory  string
	// ClusterID and DiskIndex bind the frames to a disk.
	ClusterID [16]byte
	DiskIndex layout.DiskIndex
	// MaxOpenFiles bounds the files that stay open for reads.
	MaxOpenFiles int
	BadSectors   *badsector.Table
}

// New returns a log without files. An existing log continues after LoadFile, OpenFiles, RestoreAppend and RestoreTail, in that order.
func New(options Options) *Log {
	l := &Log{
		fileSystem: options.FS, directory: options.Directory, frameSeed: computeFrameSeed(options.ClusterID, options.DiskIndex),
		sealedSizes: map[uint64]uint64{}, badSectors: options.BadSectors,
	}
	l.readers = drive.NewFileCache(options.MaxOpenFiles, func(number uint64) (vfs.File, error) { return options.ReadFS.Open(l.GetPath(number)) })
	return l
}

// LoadFile takes the next entry of keyspace.PayloadFile, without its prefix. The last one is the active file.
func (l *Log) LoadFile(key, value []byte) {
	l.sealActiveFile()
	fields := keyspace.Reader{Remaining: value}
	l.activeNumber, l.writtenSize = keyspace.DecodeNumber(key), fields.ReadNumber()
	l.syncedSize, l.tail = l.writtenSize, append(l.tail[:0], fields.Remaining...)
}

// OpenFiles opens the active file if it is usable, and calls reportDamage for each file that is missing, truncated or inaccessible.
func (l *Log) OpenFiles(reportDamage func(number uint64, err error)) {
	for _, listed := range l.ListFiles() {
		if err := l.checkListedFile(listed); err != nil {
			reportDamage(listed.Number, err)
		}
	}
}

// Append is bytes of the log of which the journal has a copy.
type Append struct {
	Location Location
	Content  []byte
}

// checkListedFile checks the size of a file. It then opens it if it is the active one, so no write extends a file over a hole.
// Format version 2 has no copy of the last sector, which a torn append could destroy, so its file is not continued.
func (l *Log) checkListedFile(listed File) error {
	path := l.GetPath(listed.Number)
	info, err := l.fileSystem.Stat(path)
	switch {
	case err != nil:
	case uint64(info.Size()) < listed.Size:
		return fmt.Errorf("%s has %d of its %d synced bytes", path, info.Size(), listed.Size)
	case listed.Number == l.activeNumber && len(l.tail) == int(listed.Size%drive.SectorSize):
		l.file, err = l.fileSystem.OpenReadWrite(path, WriteCategory)
	}
	return err
}

// RestoreAppend adds appended to the buffer, if it continues the active file.
func (l *Log) RestoreAppend(appended Append) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if (File{appended.Location.FileNumber, appended.Location.Offset}) == l.GetActiveFile() {
		l.buffer = append(l.buffer, appended.Content...)
	}
}

// IsBuffered reports whether location follows the written bytes of the active file. Only the committer may call it.
func (l *Log) IsBuffered(location Location) bool {
	return location.FileNumber == l.activeNumber && location.Offset >= l.writtenSize
}

// RestoreTail writes the copy of the tail back if the active file has other bytes, or after it has reported a failed read of them.
func (l *Log) RestoreTail(logger *slog.Logger, reportDamage func(number uint64, err error)) error {
	sector, tailSize := make([]byte, drive.SectorSize), int(l.writtenSize%drive.SectorSize)
	if tailSize == 0 {
		return nil
	}
	offset := int64(l.writtenSize) - int64(tailSize)
	if err := l.readers.ReadAt(l.activeNumber, sector[:tailSize], offset); err != nil {
		reportDamage(l.activeNumber, err)
	} else if slices.Equal(sector[:tailSize], l.tail) {
		return nil
	}
	logger.Warn("the last sector of the payload log is damaged, and is written again", "file", l.GetPath(l.activeNumber))
	// A write of less than a sector would have to read it first.
	copy(sector, l.tail)
	_, err := l.file.WriteAt(sector, offset)
	return errors.Join(err, l.file.SyncData())
}

// RemoveUnlistedFiles removes the files that LoadFile has not listed, and passes the result of each removal to report.
func (l *Log) RemoveUnlistedFiles(report func(error)) error {
	names, err := l.fileSystem.List(l.directory)
	for _, name := range names {
		var number uint64
		// Sscanf would take the width in fileFormat for a maximum.
		if _, scanErr := fmt.Sscanf(name, FilePrefix+"%d.dat", &number); scanErr != nil || number == l.activeNumber {
			continue
		}
		if _, isListed := l.sealedSizes[number]; !isListed {
			report(l.fileSystem.Remove(l.GetPath(number)))
		}
	}
	return err
}
