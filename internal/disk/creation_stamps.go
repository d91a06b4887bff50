package disk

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
	// pendingStampName is that of a stamp until its creation time is known.
	pendingStampName = creationStampPrefix + "pending"
	// copyStampNumber is foreign on every file system. It marks a copy that other evidence has revealed.
	copyStampNumber = 0

	stampReadAttemptCount = 3
	stampRetryDelay       = 20 * time.Millisecond
)

// creationStamps has the numbers of the stamps in an index directory, in ascending order.
// unknown are those whose creation time is unreadable or not recorded, which is no evidence of a copy.
type creationStamps struct{ own, foreign, unknown []uint64 }

func getStampPath(fileSystem vfs.FS, indexPath string, number uint64) string {
	return fileSystem.PathJoin(indexPath, fmt.Sprint(creationStampPrefix, number))
}

// readStampTime returns a file's creation time in Unix nanoseconds, or zero if that is unknown.
func (d *Disk) readStampTime(path string) uint64 {
	for attempt := 1; ; attempt++ {
		creationTime, err := d.fileSystem.ReadCreationTime(path)
		if err == nil && !creationTime.IsZero() {
			return uint64(creationTime.UnixNano())
		} else if err == nil || attempt == stampReadAttemptCount {
			return 0
		}
		time.Sleep(stampRetryDelay)
	}
}

// readCreationStamps takes the names in the index directory.
func (d *Disk) readCreationStamps(names []string) (stamps creationStamps) {
	for _, number := range drive.ParseFileNumbers(names, creationStampPrefix) {
		switch actual := d.readStampTime(getStampPath(d.fileSystem, d.getIndexPath(), number)); {
		case number == copyStampNumber || actual != 0 && actual != number:
			stamps.foreign = append(stamps.foreign, number)
		case actual == 0:
			stamps.unknown = append(stamps.unknown, number)
		default:
			stamps.own = append(stamps.own, number)
		}
	}
	return stamps
}

// renewCreationStamp replaces the stamps that the open has found, except the foreign ones.
func (d *Disk) renewCreationStamp() error {
	pendingPath := d.fileSystem.PathJoin(d.getIndexPath(), pendingStampName)
	if err := cmp.Or(drive.IgnoreNotExist(drive.RemoveFile(d.fileSystem, pendingPath)), drive.CreateEmptyFile(d.fileSystem, pendingPath)); err != nil {
		return err
	}
	number := d.readStampTime(pendingPath)
	if number == 0 {
		return drive.RemoveFile(d.fileSystem, pendingPath)
	}
	if err := cmp.Or(d.fileSystem.Rename(pendingPath, getStampPath(d.fileSystem, d.getIndexPath(), number)), drive.SyncDirectory(d.fileSystem, d.getIndexPath())); err != nil {
		return err
	}
	// Two opens within one tick of the file system's clock have the same stamp.
	return d.removeStamps(slices.DeleteFunc(slices.Concat(d.openingStamps.own, d.openingStamps.unknown), func(old uint64) bool { return old == number }))
}

func (d *Disk) removeStamps(numbers []uint64) (err error) {
	for _, number := range numbers {
		err = errors.Join(err, drive.IgnoreNotExist(drive.RemoveFile(d.fileSystem, getStampPath(d.fileSystem, d.getIndexPath(), number))))
	}
	return err
}

// removeForeignStamps durably ends the evidence that the directory is a copy.
func (d *Disk) removeForeignStamps() error {
	return cmp.Or(d.removeStamps(append([]uint64{copyStampNumber}, d.openingStamps.foreign...)), drive.SyncDirectory(d.fileSystem, d.getIndexPath()))
}

// stampAsCopy durably makes the index in indexPath a copy for its next open.
func stampAsCopy(fileSystem vfs.FS, indexPath string) error {
	return cmp.Or(drive.CreateEmptyFile(fileSystem, getStampPath(fileSystem, indexPath, copyStampNumber)), drive.SyncDirectory(fileSystem, indexPath))
}

// hasCreationStamp reports whether the open has found a stamp that tells the original from a copy.
func (s creationStamps) hasCreationStamp() bool { return len(s.own)+len(s.foreign) > 0 }
