package disk

import (
	"maps"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/record"
)

// A drive can take longer to fail a read than a call may last, or than the watchdog waits. The check that precedes a
// rebuild could then never repeat the failure. A failed sync ends the boot too. So a directory remembers both across boots.

const (
	// slowFailureThreshold is below the timeout of a call and hangThreshold.
	slowFailureThreshold = 3 * time.Second
	// Bytes that have failed slowly twice are left alone for rereadDelayFactor times that duration, up to maxRereadDelay,
	// because such a read delays everything else on its drive.
	rereadDelayFactor, maxRereadDelay = 10, 5 * time.Minute
	// maxReaderDelayFactor leaves a drive four fifths of its time while clients keep retrying such bytes.
	maxReaderDelayFactor = 4
)

// payloadRead is a read of the shard file segment, or else of the file fileNumber of the payload log.
type payloadRead struct {
	segment    diskapi.SegmentID
	fileNumber uint64
	byteRange
}

func (r payloadRead) contains(other payloadRead) bool {
	return r.segment == other.segment && r.fileNumber == other.fileNumber && r.start <= other.start && other.end <= r.end
}

type slowFailure struct {
	err error
	// The error is repeated until CheckFailedReads has covered it and rereadTime has passed. After a first failure that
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

// badSectors is the failures of a directory's payload files that must outlast their boot.
type badSectors struct {
	mutex sync.Mutex // Guards the fields below.
	// stamp is the Disk.openingStamp of the drive that has had the failures.
	stamp        int64
	slowFailures map[payloadRead]slowFailure
	// unwritable is true for the shard files that a rebuild replaces, and false for those whose replacement did not fit.
	unwritable map[diskapi.SegmentID]bool
}

// forgetOtherDrive drops the failures unless stamp is that of the last open. Another drive uses the same file names.
func (b *badSectors) forgetOtherDrive(stamp int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.stamp != stamp {
		b.stamp, b.slowFailures, b.unwritable = stamp, nil, nil
	}
}

// runRead calls read, unless target includes bytes that have recently failed slowly. It then repeats that error at once.
func (b *badSectors) runRead(target payloadRead, read func() error) error {
	startTime := time.Now()
	reread, err := b.findSlowFailure(target, startTime)
	if err != nil {
		return err
	}
	err = read()
	if len(reread) > 0 {
		defer b.finishReread(reread, err)
	}
	if duration := time.Since(startTime); err != nil && !drive.IsAbsence(err) && duration >= slowFailureThreshold {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		previous := b.slowFailures[target]
		factor := max(previous.readerDelayFactor, 1)
		if previous.isShortened {
			factor = min(2*factor, maxReaderDelayFactor)
		}
		failure := slowFailure{err: err, rereadTime: time.Now(), earliestRereadTime: time.Now().Add(time.Duration(factor) * duration), readerDelayFactor: factor}
		if failure.isRepeated = previous.isChecked || previous.isRepeated; failure.isRepeated {
			failure.rereadTime = failure.rereadTime.Add(min(rereadDelayFactor*duration, maxRereadDelay))
		} else if b.slowFailures == nil {
			b.slowFailures = map[payloadRead]slowFailure{}
		}
		b.slowFailures[target] = failure
	}
	return err
}

// findSlowFailure returns the error to repeat, or else the failures for which it has set isRereading.
func (b *badSectors) findSlowFailure(target payloadRead, now time.Time) (reread []payloadRead, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for failed, failure := range b.slowFailures {
		switch {
		case failure.isChecked && now.Sub(failure.rereadTime) > 2*maxRereadDelay:
			delete(b.slowFailures, failed)
		case target.contains(failed) && (!failure.isChecked || failure.isRereading || now.Before(failure.rereadTime)):
			return nil, failure.err
		case target.contains(failed) && failure.isShortened:
			reread = append(reread, failed)
		}
	}
	for _, failed := range reread {
		failure := b.slowFailures[failed]
		failure.isRereading = true
		b.slowFailures[failed] = failure
	}
	return reread, nil
}

func (b *badSectors) finishReread(reread []payloadRead, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, failed := range reread {
		if failure, isKnown := b.slowFailures[failed]; isKnown && err != nil {
			failure.isRereading = false
			b.slowFailures[failed] = failure
		} else {
			delete(b.slowFailures, failed)
		}
	}
}

// ShortenRereadDelays follows a reader's report about the payload of writeID, because the fault may have passed. The
// disk's own rebuild sends none. A read of the payload log does not name its write, so any report applies to it.
func (h *Host) ShortenRereadDelays(id layout.DiskID, writeID record.WriteID) {
	d, err := h.GetDisk(id)
	if err != nil {
		return
	}
	b := &d.directory.badSectors
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for failed, failure := range b.slowFailures {
		if (failed.fileNumber != 0 || failed.segment.WriteID == writeID) && failure.earliestRereadTime.Before(failure.rereadTime) {
			failure.rereadTime, failure.isShortened = failure.earliestRereadTime, true
			b.slowFailures[failed] = failure
		}
	}
}

func (b *badSectors) listUncheckedReads() (unchecked []payloadRead) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for failed, failure := range b.slowFailures {
		if !failure.isChecked {
			unchecked = append(unchecked, failed)
		}
	}
	return unchecked
}

func (b *badSectors) markChecked(checked []payloadRead) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, failed := range checked {
		if failure, isKnown := b.slowFailures[failed]; isKnown {
			failure.isChecked = true
			b.slowFailures[failed] = failure
		}
	}
}

// forgetSegment is called once a shard file has been written again.
func (b *badSectors) forgetSegment(id diskapi.SegmentID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.unwritable, id)
	maps.DeleteFunc(b.slowFailures, func(failed payloadRead, _ slowFailure) bool { return failed.segment == id })
}

func (b *badSectors) setUnwritable(id diskapi.SegmentID, isUnwritable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unwritable == nil {
		b.unwritable = map[diskapi.SegmentID]bool{}
	}
	b.unwritable[id] = isUnwritable
}

func (b *badSectors) getUnwritable(id diskapi.SegmentID) (isUnwritable, isKnown bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isUnwritable, isKnown = b.unwritable[id]
	return isUnwritable, isKnown
}
