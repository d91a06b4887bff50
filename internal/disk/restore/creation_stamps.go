package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
)

// A copy of a disk is an older copy until it has caught up, or an operator has adopted it (I12). Each open creates a
// creation stamp: an empty file whose name has its own creation time, which no copying tool can set, and removes the
// previous one. So a copy has to create its stamp again, even if it overwrites the other files in place. Such a foreign
// stamp stays until the disk is current, which needs no write and outlasts any crash.

const (
	creationStampPrefix = "created-"
	// PendingStampName is that of a stamp until its creation time is known.
	PendingStampName = creationStampPrefix + "pending"
	// CopyStampNumber is foreign on every file system. It marks a copy that other evidence has revealed.
	CopyStampNumber = 0

	// StampReadAttemptCount reads of a creation time must fail before it counts as unknown.
	StampReadAttemptCount = 3
	stampRetryDelay       = 20 * time.Millisecond
)

// Stamps has the numbers of the stamps in an index directory, in ascending order.
// unknown are those whose creation time is unreadable or not recorded, which is no evidence of a copy.
type Stamps struct{ Own, Foreign, unknown []uint64 }

func getStampPath(fileSystem vfs.FS, indexPath string, number uint64) string {
	return fileSystem.PathJoin(indexPath, fmt.Sprint(creationStampPrefix, number))
}

// readStampTime returns a file's creation time in Unix nanoseconds, or zero if that is unknown.
func (d *Directory) readStampTime(path string) uint64 {
	for attempt := 1; ; attempt++ {
		creationTime, err := d.FS.ReadCreationTime(path)
		if err == nil && !creationTime.IsZero() {
			return uint64(creationTime.UnixNano())
		} else if err == nil || attempt == StampReadAttemptCount {
			return 0
		}
		time.Sleep(stampRetryDelay)
	}
}

// ReadCreationStamps takes the names in the index directory.
func (d *Directory) ReadCreationStamps(names []string) (stamps Stamps) {
	for _, number := range drive.ParseFileNumbers(names, creationStampPrefix) {
		switch actual := d.readStampTime(getStampPath(d.FS, d.getIndexPath(), number)); {
		case number == CopyStampNumber || actual != 0 && actual != number:
			stamps.Foreign = append(stamps.Foreign, number)
		case actual == 0:
			stamps.unknown = append(stamps.unknown, number)
		default:
			stamps.Own = append(stamps.Own, number)
		}
	}
	return stamps
}

// renewCreationStamp replaces the stamps that the open has found, except the foreign ones.
func (d *Directory) renewCreationStamp(found Stamps) error {
	pendingPath := d.FS.PathJoin(d.getIndexPath(), PendingStampName)
	if err := cmp.Or(drive.IgnoreNotExist(drive.RemoveFile(d.FS, pendingPath)), drive.CreateEmptyFile(d.FS, pendingPath)); err != nil {
		return err
	}
	number := d.readStampTime(pendingPath)
	if number == 0 {
		return drive.RemoveFile(d.FS, pendingPath)
	}
	if err := cmp.Or(d.FS.Rename(pendingPath, getStampPath(d.FS, d.getIndexPath(), number)), drive.SyncDirectory(d.FS, d.getIndexPath())); err != nil {
		return err
	}
	// Two opens within one tick of the file system's clock have the same stamp.
	return d.removeStamps(slices.DeleteFunc(slices.Concat(found.Own, found.unknown), func(old uint64) bool { return old == number }))
}

func (d *Directory) removeStamps(numbers []uint64) (err error) {
	for _, number := range numbers {
		err = errors.Join(err, drive.IgnoreNotExist(drive.RemoveFile(d.FS, getStampPath(d.FS, d.getIndexPath(), number))))
	}
	return err
}

// RemoveForeignStamps durably ends the evidence that the directory is a copy.
func (d *Directory) RemoveForeignStamps(found Stamps) error {
	return cmp.Or(d.removeStamps(append([]uint64{CopyStampNumber}, found.Foreign...)), drive.SyncDirectory(d.FS, d.getIndexPath()))
}

// StampAsCopy durably makes the index in indexPath a copy for its next open.
func StampAsCopy(fileSystem vfs.FS, indexPath string) error {
	return cmp.Or(drive.CreateEmptyFile(fileSystem, getStampPath(fileSystem, indexPath, CopyStampNumber)), drive.SyncDirectory(fileSystem, indexPath))
}

// IsConclusive reports whether the open has found a stamp that tells the original from a copy.
func (s Stamps) IsConclusive() bool { return len(s.Own)+len(s.Foreign) > 0 }
