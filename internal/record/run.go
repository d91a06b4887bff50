package record

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Run is a front-coded sequence of keys and encoded records in ascending key order. The encoding is
// deterministic, so disks with the same records produce the same bytes.
type Run []byte

// ComputeDigest returns a 128-bit hash of the run. It need not be cryptographic, because every record
// contains a random write id that no client chooses.
func (r Run) ComputeDigest() string {
	digest := xxh3.Hash128(r).Bytes()
	return string(digest[:])
}

// RunWriter builds a Run.
type RunWriter struct {
	Run         Run
	previousKey []byte
}

// Add appends an entry. key must be greater than every key added before.
func (w *RunWriter) Add(key, encodedRecord []byte) {
	shared := CountSharedBytes(w.previousKey, key)
	run := binary.AppendUvarint(w.Run, uint64(shared))
	run = binary.AppendUvarint(run, uint64(len(key)-shared))
	run = binary.AppendUvarint(run, uint64(len(encodedRecord)))
	w.Run = append(append(run, key[shared:]...), encodedRecord...)
	w.previousKey = append(w.previousKey[:shared], key[shared:]...)
}

// CountSharedBytes returns the length of the longest common prefix of a and b.
func CountSharedBytes(a, b []byte) int {
	limit, count := min(len(a), len(b)), 0
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// RunReader iterates over a Run. Key and Record are valid until the next call of Next.
type RunReader struct {
	Key    []byte
	Record Record
	// Err is set when Next stops at malformed bytes.
	Err       error
	remaining Run
}

// NewRunReader returns a reader positioned before the first entry.
func NewRunReader(run Run) *RunReader { return &RunReader{remaining: run} }

// Next advances to the next entry and reports whether there is one.
func (r *RunReader) Next() bool {
	if len(r.remaining) == 0 || r.Err != nil {
		return false
	}
	var lengths [3]uint64
	data := r.remaining
	for index := range lengths {
		value, size := binary.Uvarint(data)
		if size <= 0 {
			r.Err = fmt.Errorf("%w: truncated run entry", ErrMalformed)
			return false
		}
		lengths[index], data = value, data[size:]
	}
	shared, suffixSize, recordSize := lengths[0], lengths[1], lengths[2]
	if shared > uint64(len(r.Key)) || suffixSize > uint64(len(data)) || recordSize > uint64(len(data))-suffixSize {
		r.Err = fmt.Errorf("%w: run entry has shared=%d, suffixSize=%d, recordSize=%d", ErrMalformed, shared, suffixSize, recordSize)
		return false
	}
	r.Key = append(r.Key[:shared], data[:suffixSize]...)
	r.Err = r.Record.Decode(data[suffixSize : suffixSize+recordSize])
	r.remaining = data[suffixSize+recordSize:]
	return r.Err == nil
}
