package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync"

	"shardwalk/internal/s3/s3client"
)

const (
	minObjectBytes = 256
	maxObjectBytes = 4096
	contentIDBytes = 8
	contentCount   = maxObjectBytes - minObjectBytes + 1

	// contentHeader starts every object, so that any object identifies the
	// dataset. Its version changes whenever the generated keys or bodies do.
	contentHeader = "shardwalk-bench version=2 seed=%d objects=%d\n"
	// These follow the header, in this order, for the fields of DatasetShape that are set.
	tinyMark, flatMark, longKeysMark = "tiny\n", "flat\n", "long\n"
)

// errEmptyBucket means that a bucket holds no object to identify a dataset by.
var errEmptyBucket = errors.New("the bucket is empty")

// content identifies the body of an object.
type content struct {
	size int
	// id is the last bytes of the body. It gives each object an ETag of its own.
	id uint64
}

// etagText is an MD5 digest in hex.
type etagText [2 * md5.Size]byte

// contentTable holds, for each object size, the incompressible bytes before the id and the
// state of MD5 after them. An ETag therefore costs one or two MD5 blocks, whatever the size.
type contentTable struct {
	prefixes, hashStates [maxObjectBytes + 1][]byte
	// tinySize is the size of all objects of a tiny dataset, and otherwise zero.
	tinySize int
}

// resumableHash is the part of crypto/md5's digest that saves and restores its state.
type resumableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// shapeField is a field of a DatasetShape, and its mark in the objects.
type shapeField struct {
	isSet *bool
	mark  string
}

func (s *DatasetShape) listFields() []shapeField {
	return []shapeField{{&s.IsTiny, tinyMark}, {&s.IsFlat, flatMark}, {&s.HasLongKeys, longKeysMark}}
}

func newContentTable(seed uint64, objectCount int, shape DatasetShape) *contentTable {
	table := new(contentTable)
	random, header := newRandomReader(seed), fmt.Sprintf(contentHeader, seed, objectCount)
	for _, field := range shape.listFields() {
		if *field.isSet {
			header += field.mark
		}
	}
	if shape.IsTiny {
		table.tinySize = len(header) + contentIDBytes
	}
	for size := cmp.Or(table.tinySize, minObjectBytes); size <= maxObjectBytes; size++ {
		prefix, digest := make([]byte, size-contentIDBytes), md5.New().(resumableHash)
		_, _ = random.Read(prefix[copy(prefix, header):]) // ChaCha8 never fails.
		_, _ = digest.Write(prefix)                       // Neither does MD5.
		table.prefixes[size] = prefix
		table.hashStates[size], _ = digest.MarshalBinary()
	}
	return table
}

func newRandomReader(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

func pickObjectSize() int {
	return minObjectBytes + rand.IntN(contentCount)
}

func (t *contentTable) getBody(object content) []byte {
	body := append(make([]byte, 0, object.size), t.prefixes[object.size]...)
	return binary.LittleEndian.AppendUint64(body, object.id)
}

// etagHasher holds the buffers of one ETag computation, which would otherwise escape to the heap.
type etagHasher struct {
	digest resumableHash
	buffer [md5.Size]byte
}

var etagHasherPool = sync.Pool{New: func() any { return &etagHasher{digest: md5.New().(resumableHash)} }}

func (t *contentTable) getETag(object content) (etag etagText) {
	hasher := etagHasherPool.Get().(*etagHasher)
	defer etagHasherPool.Put(hasher)
	_ = hasher.digest.UnmarshalBinary(t.hashStates[object.size]) // The state is MarshalBinary's own.
	_, _ = hasher.digest.Write(binary.LittleEndian.AppendUint64(hasher.buffer[:0], object.id))
	hex.Encode(etag[:], hasher.digest.Sum(hasher.buffer[:0]))
	return etag
}

// String returns the ETag without quotes.
func (e etagText) String() string {
	return string(e[:])
}

// fingerprintETag reduces an ETag to 32 bits, each of which depends on all its digits.
func fingerprintETag(etag *etagText) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	words := binary.LittleEndian
	high, low := bits.Mul64(words.Uint64(etag[0:])+words.Uint64(etag[8:])*multiplier, words.Uint64(etag[16:])+words.Uint64(etag[24:])*multiplier)
	return uint32((high ^ low) * multiplier >> 32)
}

// matchesEntry reports whether entry has the size and ETag of object.
func (t *contentTable) matchesEntry(entry *s3client.ListEntry, object content) bool {
	etag := t.getETag(object)
	return entry.Size == int64(object.size) && bytes.Equal(entry.ETag, etag[:])
}

// getFingerprints returns the fingerprint of each key's ETag. They are computed once, because an
// MD5 block for each listed key would cost a lister more than receiving and parsing the page.
func (d *Dataset) getFingerprints() []uint32 {
	d.fingerprintsOnce.Do(func() {
		d.fingerprints = make([]uint32, d.ObjectCount)
		_ = runConcurrently(context.Background(), runtime.GOMAXPROCS(0), len(d.leaves), func(_ context.Context, leafIndex int) error {
			for cursor := d.newCursor(d.leaves[leafIndex].firstIndex); cursor.leafIndex == leafIndex; cursor.advance() {
				etag := d.contents.getETag(cursor.content)
				d.fingerprints[cursor.index] = fingerprintETag(&etag)
			}
			return nil
		})
	})
	return d.fingerprints
}

// DiscoverDataset reproduces the dataset that Load wrote to the target's bucket.
func DiscoverDataset(ctx context.Context, target *Target) (*Dataset, error) {
	var key string
	var body []byte
	err := target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		page, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: target.Bucket, MaxKeys: 1})
		if err != nil || len(page.Objects) == 0 || bytes.HasPrefix(page.Objects[0].Key, []byte(ImportPrefix)) {
			return err
		}
		key = string(page.Objects[0].Key)
		if page.Objects[0].Size <= maxObjectBytes {
			body, _, err = client.GetObject(ctx, target.Bucket, key)
		}
		return err
	})
	if err == nil && key == "" {
		err = errEmptyBucket
	}
	if err != nil {
		return nil, fmt.Errorf("find the dataset that \"bench load\" wrote to bucket %q: %w", target.Bucket, err)
	}
	var seed uint64
	var objectCount int
	if _, err := fmt.Sscanf(string(body), contentHeader, &seed, &objectCount); err != nil {
		return nil, fmt.Errorf("bucket %q holds %q, which this version of \"bench load\" did not write; use another --bucket", target.Bucket, key)
	}
	var shape DatasetShape
	marks := bytes.TrimPrefix(body, fmt.Appendf(nil, contentHeader, seed, objectCount))
	for _, field := range shape.listFields() {
		marks, *field.isSet = bytes.CutPrefix(marks, []byte(field.mark))
	}
	return NewShapedDataset(seed, objectCount, shape)
}
