package disk

import (
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

// A disk cuts its object records into ranges, and keeps a digest of each current as it commits. All disks of a walk
// but one then answer without reading their index (journal/range-digests.md). The digests are in memory only, and
// every start computes them from the index, so no crash or migration can leave a stale one.

const (
	// meanRangeRecords trades memory against the records that a scan reads before its start and after its end.
	meanRangeRecords = 64
	// rangeOverheadBytes is the memory of a range beyond its first key.
	rangeOverheadBytes = 72
	minDigestBytes     = 1 << 20
	maxDeferredUpdates = 256

	objectsStart = record.Key(rune(record.SpaceObject))
	objectsEnd   = record.Key(rune(record.SpaceObject + 1))
)

// recordSum is the digest of a set of records: their number and the sum of their 128-bit hashes. It need not be
// cryptographic, because every record contains a random write id that no client chooses.
type recordSum struct {
	count     int
	high, low uint64
}

// sumRecord returns the digest of one encoded record, which is zero if the record is absent.
func sumRecord(keyHash uint64, encoded []byte) recordSum {
	if len(encoded) == 0 {
		return recordSum{}
	}
	hash := xxh3.Hash128Seed(encoded, keyHash)
	return recordSum{1, hash.Hi, hash.Lo}
}

func (s recordSum) add(other recordSum) recordSum {
	return recordSum{s.count + other.count, s.high + other.high, s.low + other.low}
}

func (s recordSum) subtract(other recordSum) recordSum {
	return recordSum{s.count - other.count, s.high - other.high, s.low - other.low}
}

// startsRange depends only on the key and the cluster, so disks with the same records cut them alike.
func startsRange(keyHash uint64) bool { return keyHash%meanRangeRecords == 0 }

// digestRange extends from start to the start of the next range, or to objectsEnd.
type digestRange struct {
	start record.Key
	recordSum
}

// digestUpdate is the change that replacing the record of key makes to the digest of its range.
type digestUpdate struct {
	key         record.Key
	startsRange bool
	difference  recordSum
}

// rangeDigests holds the ranges of a disk. Only the committer sets its fields.
type rangeDigests struct {
	// seed is that of the keys' hashes. It is secret, so no client can choose keys that all start a range, or none.
	seed uint64
	// built delivers the ranges as of the disk's start, or nil if they are too large. It is nil once it has.
	built chan *rangeTree
	// updates are those of the current batch, and during the build of all batches.
	updates []digestUpdate

	// mutex guards ranges, and makes its updates atomic with the publication of a view.
	mutex sync.Mutex
	// Invariant: ranges is nil, or with its deferred updates has exactly the object records of the disk's current
	// view, hidden ones included.
	ranges *rangeTree
}

// rangeTree is a partition of the object keys. The first range starts at objectsStart.
type rangeTree struct {
	*btree.BTreeG[*digestRange]
	byteCount int64
	// deferred updates wait for a reader, or for one that starts a range. A lone update misses the processor's caches
	// at every level of the tree, and consecutive ones share most of those misses.
	deferred []digestUpdate
	// pivot saves an allocation for each search.
	pivot digestRange
}

func (t *rangeTree) insertRange(inserted *digestRange) {
	t.ReplaceOrInsert(inserted)
	t.byteCount += int64(len(inserted.start)) + rangeOverheadBytes
}

// findRange returns the range that contains an object key.
func (t *rangeTree) findRange(key record.Key) (found *digestRange) {
	t.pivot.start = key
	t.DescendLessOrEqual(&t.pivot, func(candidate *digestRange) bool {
		found = candidate
		return false
	})
	return found
}

// addUpdates returns the new keys that start a range, and that the caller must still split off.
func (t *rangeTree) addUpdates(updates []digestUpdate) (newStarts []record.Key) {
	t.deferred = append(t.deferred, updates...)
	if len(t.deferred) < maxDeferredUpdates && !slices.ContainsFunc(updates, func(update digestUpdate) bool { return update.startsRange }) {
		return nil
	}
	return t.applyDeferred()
}

func (t *rangeTree) applyDeferred() (newStarts []record.Key) {
	for _, update := range t.deferred {
		changed := t.findRange(update.key)
		changed.recordSum = changed.add(update.difference)
		switch {
		case !update.startsRange || update.difference.count == 0:
		case update.difference.count > 0:
			newStarts = append(newStarts, update.key)
		case changed.start == update.key:
			t.Delete(changed)
			t.byteCount -= int64(len(changed.start)) + rangeOverheadBytes
			previous := t.findRange(update.key)
			previous.recordSum = previous.add(changed.recordSum)
		default:
			newStarts = slices.DeleteFunc(newStarts, func(start record.Key) bool { return start == update.key })
		}
	}
	t.deferred = resetUpdates(t.deferred)
	return newStarts
}

// resetUpdates returns an empty slice, which reuses the memory of updates unless a large batch has grown it.
func resetUpdates(updates []digestUpdate) []digestUpdate {
	if cap(updates) > 4*maxDeferredUpdates {
		return nil
	}
	return slices.Delete(updates, 0, len(updates))
}

// getDigestLimit returns the memory beyond which the disk keeps no digests until its next start, and scans instead.
func (d *Disk) getDigestLimit() int64 {
	return max(d.getCacheShare(), minDigestBytes)
}

func newRecordBounds(start, end record.Key) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: keyspaceRecord.encodeKey(start), UpperBound: keyspaceRecord.encodeKey(end)}
}

// rangeBuilder computes the ranges of a disk from its object records.
type rangeBuilder struct {
	seed         uint64
	maxByteCount int64
	// ranges is nil once it has exceeded maxByteCount.
	ranges *rangeTree
	last   *digestRange
}

func (d *Disk) newRangeBuilder() *rangeBuilder {
	builder := &rangeBuilder{seed: d.digests.seed, maxByteCount: d.getDigestLimit(), last: &digestRange{start: objectsStart}}
	builder.ranges = &rangeTree{BTreeG: btree.NewG(16, func(a, b *digestRange) bool { return a.start < b.start })}
	builder.ranges.insertRange(builder.last)
	return builder
}

// addRecord takes the keys in ascending order.
func (b *rangeBuilder) addRecord(key, encoded []byte) {
	if b.ranges == nil {
		return
	}
	keyHash := xxh3.HashSeed(key, b.seed)
	if startsRange(keyHash) {
		if b.ranges.byteCount > b.maxByteCount {
			b.ranges = nil
			return
		}
		b.last = &digestRange{start: record.Key(key)}
		b.ranges.insertRange(b.last)
	}
	b.last.recordSum = b.last.add(sumRecord(keyHash, encoded))
}

// noteReplacement records that the batch replaces the record of key. Either record may be absent.
func (r *rangeDigests) noteReplacement(key record.Key, current, incoming *record.Record) {
	if key.Space() != record.SpaceObject || r.ranges == nil && r.built == nil {
		return
	}
	var buffer [64]byte
	keyHash := xxh3.HashStringSeed(string(key), r.seed)
	difference := sumRecord(keyHash, incoming.Append(buffer[:0])).subtract(sumRecord(keyHash, current.Append(buffer[:0])))
	r.updates = append(r.updates, digestUpdate{key, startsRange(keyHash), difference})
}

// publishBatch publishes the view of a batch that is in the index, unless next is nil, and updates the digests in the
// same step. If they lagged, a walk could miss a write that a read has already found synced on this disk.
func (d *Disk) publishBatch(next *view) (err error) {
	digests := &d.digests
	digests.mutex.Lock()
	select {
	case digests.ranges = <-digests.built:
		digests.built = nil
	default:
	}
	if digests.ranges != nil && digests.ranges.byteCount > d.getDigestLimit() {
		digests.ranges = nil
	}
	var newStarts []record.Key
	if digests.ranges != nil {
		newStarts = digests.ranges.addUpdates(digests.updates)
	}
	if next != nil {
		err = d.publishView(next)
	}
	digests.mutex.Unlock()
	if digests.built == nil {
		digests.updates = resetUpdates(digests.updates)
	}
	// In descending order, each split reads only the records of its own range.
	slices.Sort(newStarts)
	for index := len(newStarts) - 1; index >= 0 && err == nil; index-- {
		err = d.splitRange(newStarts[index])
	}
	return err
}

// splitRange makes start, which has a record, the start of a range. The digests are as exact before as after, and
// only differ from those of the other disks.
func (d *Disk) splitRange(start record.Key) error {
	ranges, end := d.digests.ranges, objectsEnd
	// The key may share the memory of a whole request.
	added := &digestRange{start: record.Key(strings.Clone(string(start)))}
	// This needs no mutex, because readers change only the sums.
	ranges.AscendGreaterOrEqual(added, func(following *digestRange) bool {
		end = following.start
		return false
	})
	iterator, err := d.database.NewIter(newRecordBounds(start, end))
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		added.recordSum = added.add(sumRecord(xxh3.HashSeed(iterator.Key()[1:], d.digests.seed), iterator.Value()))
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	d.digests.mutex.Lock()
	defer d.digests.mutex.Unlock()
	previous := ranges.findRange(start)
	previous.recordSum = previous.subtract(added.recordSum)
	ranges.insertRange(added)
	return nil
}
