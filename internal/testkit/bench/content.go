package bench

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"

	"shardwalk/internal/s3/s3client"
)

const (
	minObjectBytes = 256
	maxObjectBytes = 4096
	contentCount   = maxObjectBytes - minObjectBytes + 1

	// contentHeader starts every object, so that any object identifies the
	// dataset. Its version changes whenever the generated keys or bodies do.
	contentHeader = "shardwalk-bench version=1 seed=%d objects=%d\n"
)

// errEmptyBucket means that a bucket holds no object to identify a dataset by.
var errEmptyBucket = errors.New("the bucket is empty")

// contentTable holds one incompressible body for each object size, so that the
// ETags of any number of keys fit in a core's cache.
type contentTable struct {
	bodies [contentCount][]byte
	etags  [contentCount][2 * md5.Size]byte
}

func newContentTable(seed uint64, objectCount int) *contentTable {
	table := new(contentTable)
	random, header := newRandomReader(seed), fmt.Sprintf(contentHeader, seed, objectCount)
	for index := range table.bodies {
		body := make([]byte, minObjectBytes+index)
		_, _ = random.Read(body[copy(body, header):]) // ChaCha8 never fails.
		digest := md5.Sum(body)
		hex.Encode(table.etags[index][:], digest[:])
		table.bodies[index] = body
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

func (t *contentTable) getBody(size int) []byte {
	return t.bodies[size-minObjectBytes]
}

func (t *contentTable) getETag(size int) []byte {
	return t.etags[size-minObjectBytes][:]
}

// matchesEntry reports whether entry has the size and ETag of the body of size bytes.
func (t *contentTable) matchesEntry(entry *s3client.ListEntry, size int) bool {
	return entry.Size == int64(size) && bytes.Equal(entry.ETag, t.getETag(size))
}

// DiscoverDataset reproduces the dataset that Load wrote to the target's bucket.
func DiscoverDataset(ctx context.Context, target *Target) (*Dataset, error) {
	var key string
	var body []byte
	err := target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		page, err := client.ListObjects(ctx, s3client.ListRequest{Bucket: target.Bucket, MaxKeys: 1})
		if err != nil || len(page.Objects) == 0 {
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
	return NewDataset(seed, objectCount)
}
