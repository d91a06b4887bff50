package workload

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"shardwalk/internal/tools/history"
)

// Body sizes in bytes.
const (
	// minBodySize holds the header that makes a body unique.
	minBodySize    = 48
	smallBodySize  = 1 << 10
	mediumBodySize = 100_000
	largeBodySize  = 3 << 20
	// partSize is the smallest part that S3 accepts before the last one.
	partSize = 5 << 20
)

// contentTable generates unique bodies and regenerates them to verify reads.
type contentTable struct {
	seed       uint64
	lastSerial atomic.Uint64
	// serials maps each history.Value to the serial number of its body.
	serials sync.Map
	// sizes maps each ETag to the size of its body.
	sizes sync.Map
}

// generateBody returns a header that names serial and size, then pseudorandom bytes.
func (t *contentTable) generateBody(serial uint64, size int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], t.seed)
	binary.LittleEndian.PutUint64(seed[8:], serial)
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(body) // ChaCha8.Read never fails.
	copy(body, fmt.Sprintf("serial=%d size=%d\n", serial, size))
	return body
}

// createBody returns a new body and the value that S3 must report for it.
func (t *contentTable) createBody(size int, computeETag func([]byte) string) ([]byte, history.Value) {
	serial := t.lastSerial.Add(1)
	body := t.generateBody(serial, size)
	value := history.Value{ETag: computeETag(body), Size: int64(size)}
	t.serials.Store(value, serial)
	t.sizes.Store(value.ETag, value.Size)
	return body, value
}

// findValue returns the value with etag. Its size is zero if no body has that ETag.
func (t *contentTable) findValue(etag string) history.Value {
	stored, _ := t.sizes.Load(etag)
	size, _ := stored.(int64)
	return history.Value{ETag: etag, Size: size}
}

// describeMismatch returns "" if actual is the range [start, end) of the body of value.
func (t *contentTable) describeMismatch(value history.Value, start, end int64, actual []byte) string {
	serial, found := t.serials.Load(value)
	if !found {
		return fmt.Sprintf("no object was written with %v", value)
	}
	expected := t.generateBody(serial.(uint64), int(value.Size))[start:end]
	if bytes.Equal(expected, actual) {
		return ""
	}
	offset := 0
	for offset < min(len(expected), len(actual)) && expected[offset] == actual[offset] {
		offset++
	}
	return fmt.Sprintf("the %d bytes received for range [%d, %d) of %v differ from offset %d on",
		len(actual), start, end, value, start+int64(offset))
}

func computeSinglePartETag(body []byte) string {
	return fmt.Sprintf("%x", md5.Sum(body))
}

func computeMultipartETag(body []byte) string {
	var digests []byte
	for part := range slices.Chunk(body, partSize) {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
}
