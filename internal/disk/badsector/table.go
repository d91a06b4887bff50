// Package badsector remembers the failed reads and writes of a disk's payload files and shard files (I18).
//
// A drive can take longer to fail a read than a call may last, or than the watchdog waits. The check that precedes a
// rebuild could then never repeat the failure. A failed sync ends the boot too. So a Table outlasts a boot.
package badsector

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

const (
	// SlowFailureThreshold is below the timeout of a call and that of the disk's watchdog.
	SlowFailureThreshold = 3 * time.Second
	// Bytes that have failed slowly twice are left alone for rereadDelayFactor times that duration, up to maxRereadDelay,
	// because such a read delays everything else on its drive.
	rereadDelayFactor, maxRereadDelay = 10, 5 * time.Minute
	// maxReaderDelayFactor leaves a drive four fifths of its time while clients keep retrying such bytes.
	maxReaderDelayFactor = 4
)

// Read is a read of the shard file segment, or else of the file FileNumber of the payload log.
type Read struct {
	Segment    diskapi.SegmentID
	FileNumber uint64
	Start, End int64
}

func (r Read) contains(other Read) bool {
	return r.Segment == other.Segment && r.FileNumber == other.FileNumber && r.Start <= other.Start && other.End <= r.End
}

type slowFailure struct {
	err error
	// The error is repeated until MarkChecked has covered it and rereadTime has passed. After a first failure that
	// is at once, so a passing fault hides nothing for longer.
	isChecked  bool
	rereadTime time.Time
	// isRepeated is set once a read has failed after a check, so that a concurrent one does not count as a first failure.
	isRepeated bool
	// earliestRereadTime replaces rereadTime once a reader needs the bytes. It follows the failure by
	// readerDelayFactor times its duration. The factor doubles if a read fails again after such a replacement.
	earliestRereadTime time.Time
	readerDelayFactor  int
	isShortened        bool
	// isRereading is set during the one read that such a replacement admits. Concurrent ones would each occupy the drive.
	isRereading bool
}

// Table is the failures of a directory's payload files that must outlast their boot. The zero value is empty.
type Table struct {
	mutex sync.Mutex // Guards the fields below.
	// stamp identifies the drive that has had the failures.
	stamp        int64
	slowFailures map[Read]slowFailure
	// unwritable is true for the shard files that a rebuild replaces, and false for those whose replacement did not fit.
	unwritable map[diskapi.SegmentID]bool
}

// ResetForOtherDrive drops the failures unless stamp is that of the last open. Another drive uses the same file names.
func (t *Table) ResetForOtherDrive(stamp int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stamp != stamp {
		t.stamp, t.slowFailures, t.unwritable = stamp, nil, nil
	}
}

// RunRead calls read, unless target includes bytes that have recently failed slowly. It then repeats that error at once.
func (t *Table) RunRead(target Read, read func() error) error {
	startTime := time.Now()
	reread, err := t.findSlowFailure(target, startTime)
	if err != nil {
		return err
	}
	err = read()
	if len(reread) > 0 {
		defer t.finishReread(reread, err)
	}
	if duration := time.Since(startTime); err != nil && !drive.IsAbsence(err) && duration >= SlowFailureThreshold {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		previous := t.slowFailures[target]
		factor := max(previous.readerDelayFactor, 1)
		if previous.isShortened {
			factor = min(2*factor, maxReaderDelayFactor)
		}
		failure := slowFailure{err: err, rereadTime: time.Now(), earliestRereadTime: time.Now().Add(time.Duration(factor) * duration), readerDelayFactor: factor}
		if failure.isRepeated = previous.isChecked || previous.isRepeated; failure.isRepeated {
			failure.rereadTime = failure.rereadTime.Add(min(rereadDelayFactor*duration, maxRereadDelay))
		} else if t.slowFailures == nil {
			t.slowFailures = map[Read]slowFailure{}
		}
		t.slowFailures[target] = failure
	}
	return err
}

// findSlowFailure returns the error to repeat, or else the failures for which it has set isRereading.
func (t *Table) findSlowFailure(target Read, now time.Time) (reread []Read, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for failed, failure := range t.slowFailures {
		switch {
		case failure.isChecked && now.Sub(failure.rereadTime) > 2*maxRereadDelay:
			delete(t.slowFailures, failed)
		case target.contains(failed) && (!failure.isChecked || failure.isRereading || now.Before(failure.rereadTime)):
			return nil, failure.err
		case target.contains(failed) && failure.isShortened:
			reread = append(reread, failed)
		}
	}
	for _, failed := range reread {
		failure := t.slowFailures[failed]
		failure.isRereading = true
		t.slowFailures[failed] = failure
	}
	return reread, nil
}

func (t *Table) finishReread(reread []Read, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, failed := range reread {
		if failure, isKnown := t.slowFailures[failed]; isKnown && err != nil {
			failure.isRereading = false
			t.slowFailures[failed] = failure
		} else {
			delete(t.slowFailures, failed)
		}
	}
}

// ShortenRereadDelays follows a reader's report about the payload of writeID, because the fault may have passed. The
// disk's own rebuild sends none. A read of the payload log does not name its write, so any report applies to it.
func (t *Table) ShortenRereadDelays(writeID record.WriteID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for failed, failure := range t.slowFailures {
		if (failed.FileNumber != 0 || failed.Segment.WriteID == writeID) && failure.earliestRereadTime.Before(failure.rereadTime) {
			failure.rereadTime, failure.isShortened = failure.earliestRereadTime, true
			t.slowFailures[failed] = failure
		}
	}
}

// ListUncheckedReads returns the slow failures that no check has covered.
func (t *Table) ListUncheckedReads() (unchecked []Read) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for failed, failure := range t.slowFailures {
		if !failure.isChecked {
			unchecked = append(unchecked, failed)
		}
	}
	return unchecked
}

// MarkChecked records that a check has covered a result of ListUncheckedReads.
func (t *Table) MarkChecked(checked []Read) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, failed := range checked {
		if failure, isKnown := t.slowFailures[failed]; isKnown {
			failure.isChecked = true
			t.slowFailures[failed] = failure
		}
	}
}

// ClearSegment is called once a shard file has been written again.
func (t *Table) ClearSegment(id diskapi.SegmentID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.unwritable, id)
	maps.DeleteFunc(t.slowFailures, func(failed Read, _ slowFailure) bool { return failed.Segment == id })
}

// SetUnwritable records whether a rebuild must replace a shard file, instead of overwriting it.
func (t *Table) SetUnwritable(id diskapi.SegmentID, isUnwritable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unwritable == nil {
		t.unwritable = map[diskapi.SegmentID]bool{}
	}
	t.unwritable[id] = isUnwritable
}

// GetUnwritable returns the last value of SetUnwritable.
func (t *Table) GetUnwritable(id diskapi.SegmentID) (isUnwritable, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isUnwritable, isKnown = t.unwritable[id]
	return isUnwritable, isKnown
}

// ProbeFile reads the last byte of the file of target, which is at path and must have size bytes.
func (t *Table) ProbeFile(fileSystem vfs.FS, target Read, path string, size int64) error {
	target.Start, target.End = max(size-1, 0), size
	return t.RunRead(target, func() error {
		file, err := fileSystem.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if readSize, err := file.ReadAt(make([]byte, 1), target.Start); readSize == 0 && size > 0 {
			return fmt.Errorf("read byte %d of %s: %w", size-1, path, err)
		}
		return nil
	})
}
