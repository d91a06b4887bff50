package disk

import (
	"slices"
	"sync"
	"time"

	"shardwalk/internal/disk/diskapi"
)

// A drive can take longer to fail a read than a call may last, or than the watchdog waits. The check that precedes a
// rebuild could then never repeat the failure. A failed sync ends the boot too. So a directory remembers both across boots.

// slowFailureThreshold is below the timeout of a call and hangThreshold.
const slowFailureThreshold = 3 * time.Second

// payloadRead is a read of the shard file segment, or else of the file fileNumber of the payload log.
type payloadRead struct {
	segment    diskapi.SegmentID
	fileNumber uint64
	byteRange
}

func (r payloadRead) overlaps(other payloadRead) bool {
	return r.segment == other.segment && r.fileNumber == other.fileNumber && r.start < other.end && other.start < r.end
}

type slowFailure struct {
	payloadRead
	err error
}

// badSectors is the failures of a directory's payload files that must outlast their boot.
type badSectors struct {
	mutex sync.Mutex // Guards the fields below.
	// slowFailures last until CheckFailedReads has covered them, so a passing fault hides nothing for longer.
	slowFailures []*slowFailure
	// unwritable has the shard files that a rebuild replaces instead of overwriting them.
	unwritable map[diskapi.SegmentID]bool
}

// runRead calls read, unless those bytes have failed slowly since the last check. It then repeats that error at once.
func (b *badSectors) runRead(target payloadRead, read func() error) error {
	for _, failure := range b.listSlowFailures() {
		if failure.overlaps(target) {
			return failure.err
		}
	}
	startTime := time.Now()
	err := read()
	if err != nil && !isAbsence(err) && time.Since(startTime) >= slowFailureThreshold {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.slowFailures = append(b.slowFailures, &slowFailure{target, err})
	}
	return err
}

// listSlowFailures returns a slice that nobody modifies.
func (b *badSectors) listSlowFailures() []*slowFailure {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clip(b.slowFailures)
}

func (b *badSectors) forgetSlowFailures(checked []*slowFailure) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.slowFailures = slices.DeleteFunc(slices.Clone(b.slowFailures), func(failure *slowFailure) bool { return slices.Contains(checked, failure) })
}

func (b *badSectors) setUnwritable(id diskapi.SegmentID, isUnwritable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unwritable == nil {
		b.unwritable = map[diskapi.SegmentID]bool{}
	}
	if b.unwritable[id] = true; !isUnwritable {
		delete(b.unwritable, id)
	}
}

func (b *badSectors) isUnwritable(id diskapi.SegmentID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.unwritable[id]
}
