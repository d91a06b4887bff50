// Package rangedigest cuts a sorted set of records into ranges, and keeps a digest of each in bounded memory. Where a
// range starts depends only on the keys, the seed and the level, so tables with the same records cut them alike.
// It performs no I/O (journal/decisions/listing/range-digests.md).
package rangedigest

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/record"
)

// finestLevelBits trades memory against the records that a scan reads before its start and after its end.
const finestLevelBits = 6

// Level selects the size of ranges. Each range of a level consists of whole ranges of the levels below it.
type Level int8

// GetMeanRecordCount returns the mean number of records in a range of the level.
func (l Level) GetMeanRecordCount() int { return 1 << min(finestLevelBits+int(l), 62) }

// Sum is the digest of a set of records: their number and the sum of their 128-bit hashes. It need not be
// cryptographic, because every record contains a random write id that no client chooses.
type Sum struct {
	recordCount, liveCount int32
	high, low              uint64
	// counterBound is at least the version counter of each record. It is no part of the encoding.
	counterBound uint64
}

// GetRecordCount returns the number of records, tombstones included.
func (s Sum) GetRecordCount() int { return int(s.recordCount) }

// Add returns the digest of the union of two disjoint sets.
func (s Sum) Add(other Sum) Sum {
	return Sum{s.recordCount + other.recordCount, s.liveCount + other.liveCount, s.high + other.high, s.low + other.low, max(s.counterBound, other.counterBound)}
}

func (s Sum) subtract(other Sum) Sum {
	return Sum{s.recordCount - other.recordCount, s.liveCount - other.liveCount, s.high - other.high, s.low - other.low, s.counterBound}
}

// Encode returns a string that is equal exactly for equal sets of records.
func (s Sum) Encode() string {
	encoded := binary.AppendUvarint(make([]byte, 0, 32), uint64(s.recordCount))
	return string(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, s.high), s.low))
}

// Seed keys the hashes. It is secret, so no client can choose keys that all start a range, or none.
type Seed uint64

// SumRecord returns the digest of one encoded record.
func (s Seed) SumRecord(key, encoded []byte) Sum {
	return sumRecord(xxh3.HashSeed(key, uint64(s)), encoded)
}

// sumRecord returns zero for an absent record.
func sumRecord(keyHash uint64, encoded []byte) Sum {
	if len(encoded) == 0 {
		return Sum{}
	}
	hash := xxh3.Hash128Seed(encoded, keyHash)
	sum := Sum{recordCount: 1, high: hash.Hi, low: hash.Lo, counterBound: record.GetEncodedCounter(encoded)}
	if record.GetEncodedKind(encoded) != record.KindTombstone {
		sum.liveCount = 1
	}
	return sum
}

// getStartLevel returns the highest level at which a key starts a range, which is negative for most keys.
func getStartLevel(keyHash uint64) Level {
	return Level(bits.TrailingZeros64(keyHash) - finestLevelBits)
}

// Update is the change that replacing one record makes to the digest of its range.
type Update struct {
	key        record.Key
	startLevel Level
	difference Sum
}

// NewUpdate returns the update that replaces current by incoming. Either record may be absent.
func (s Seed) NewUpdate(key record.Key, current, incoming *record.Record) Update {
	var buffer [64]byte
	keyHash := xxh3.HashStringSeed(string(key), uint64(s))
	difference := sumRecord(keyHash, incoming.Append(buffer[:0])).subtract(sumRecord(keyHash, current.Append(buffer[:0])))
	return Update{key, getStartLevel(keyHash), difference}
}
