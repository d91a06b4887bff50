package bench

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// transientSeparator joins a dataset key, the anchor, to the suffix of a
	// transient key, which therefore sorts directly after its anchor.
	transientSeparator = '~'
	// absentSize stands for a deleted or never created key.
	absentSize = 0
)

// keyPosition orders a run's transient keys as a listing does: the anchor's
// index is in the high 32 bits and the key's sequence number in the low ones.
type keyPosition uint64

func makePosition(anchorIndex int, sequence uint32) keyPosition {
	return keyPosition(anchorIndex)<<32 | keyPosition(sequence)
}

func (p keyPosition) getAnchorIndex() int { return int(p >> 32) }
func (p keyPosition) getSequence() uint32 { return uint32(p) }

// transientKey is a key that one run creates, overwrites and deletes. The
// dataset's own keys never change, so any number of waves can share a bucket.
// One goroutine at a time writes a key; any may check it.
type transientKey struct {
	position    keyPosition
	latestWrite atomic.Pointer[keyWrite]
}

// getContent returns what a PUT of size bytes writes to the key.
func (k *transientKey) getContent(size int) content {
	return content{size: size, id: uint64(k.position)}
}

// keyWrite is a PUT of size bytes, or a DELETE. It is recorded before it is sent.
type keyWrite struct {
	size int
	// acknowledgedAt is a ledger time, or 0 while the outcome is unknown.
	acknowledgedAt atomic.Int64
	previous       *keyWrite
}

// allowsSize reports whether a pass that began at passStart may list the key
// with size: that of the last write acknowledged before passStart, of a later
// write, or of a write whose outcome is unknown.
func (k *transientKey) allowsSize(size int, passStart int64) bool {
	isSuperseded := false
	for write := k.latestWrite.Load(); write != nil; write = write.previous {
		acknowledgedAt := write.acknowledgedAt.Load()
		if write.size == size && (!isSuperseded || acknowledgedAt == 0) {
			return true
		}
		isSuperseded = isSuperseded || (acknowledgedAt != 0 && acknowledgedAt < passStart)
	}
	return size == absentSize && !isSuperseded
}

// wasDeletedBefore reports whether a DELETE of the key was acknowledged before passStart.
func (k *transientKey) wasDeletedBefore(passStart int64) bool {
	write := k.latestWrite.Load()
	if write == nil || write.size != absentSize {
		return false
	}
	acknowledgedAt := write.acknowledgedAt.Load()
	return acknowledgedAt != 0 && acknowledgedAt < passStart
}

// ledger records every write of one run.
type ledger struct {
	dataset *Dataset
	runID   string
	origin  time.Time
	// keys is indexed by sequence number. Listers read it without the mutex.
	keys atomic.Pointer[[]*transientKey]

	mutex sync.Mutex // Guards undeleted and appends to keys.
	// undeleted holds the keys without an acknowledged DELETE.
	undeleted map[keyPosition]struct{}
}

func newLedger(dataset *Dataset) *ledger {
	result := &ledger{dataset: dataset, runID: fmt.Sprintf("%08x-", rand.Uint32()), origin: time.Now(), undeleted: map[keyPosition]struct{}{}}
	result.keys.Store(new([]*transientKey))
	return result
}

// getTime returns a positive, monotonic time.
func (l *ledger) getTime() int64 {
	return int64(time.Since(l.origin)) + 1
}

// addKey registers a new key that sorts after the dataset key at anchorIndex.
func (l *ledger) addKey(anchorIndex int) *transientKey {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keys := *l.keys.Load()
	key := &transientKey{position: makePosition(anchorIndex, uint32(len(keys)))}
	keys = append(keys, key)
	l.keys.Store(&keys)
	l.undeleted[key.position] = struct{}{}
	return key
}

// getKey returns the key at position, or nil if the run never made it.
func (l *ledger) getKey(position keyPosition) *transientKey {
	if keys := *l.keys.Load(); int(position.getSequence()) < len(keys) && keys[position.getSequence()].position == position {
		return keys[position.getSequence()]
	}
	return nil
}

func (l *ledger) formatKey(position keyPosition) string {
	return fmt.Sprintf("%s%c%s%08x", l.dataset.getKey(position.getAnchorIndex()), transientSeparator, l.runID, position.getSequence())
}

// parseSuffix returns the sequence number in a suffix that this run made.
func (l *ledger) parseSuffix(suffix []byte) (sequence uint32, isOwn bool) {
	digits, isOwn := bytes.CutPrefix(suffix, []byte(l.runID))
	if !isOwn {
		return 0, false
	}
	parsed, err := strconv.ParseUint(string(digits), 16, 32)
	return uint32(parsed), err == nil
}

// recordWrite runs send, which writes size to key, and records the outcome.
func (l *ledger) recordWrite(key *transientKey, size int, send func() error) error {
	write := &keyWrite{size: size, previous: key.latestWrite.Load()}
	key.latestWrite.Store(write)
	if err := send(); err != nil {
		return err
	}
	write.acknowledgedAt.Store(l.getTime())
	if size == absentSize {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.undeleted, key.position)
	}
	return nil
}

// listUndeleted returns, in key order, every key that may exist.
func (l *ledger) listUndeleted() []keyPosition {
	l.mutex.Lock()
	positions := slices.AppendSeq(make([]keyPosition, 0, len(l.undeleted)), maps.Keys(l.undeleted))
	l.mutex.Unlock()
	slices.Sort(positions)
	return positions
}
