// Package bucket keeps the bucket records. An acknowledged write never ends up in a deleted bucket, and a
// repeated creation never hides objects. Gateways cache records without any timeout: disks report the fence
// of a deletion with every reply, so a request reads no bucket record unless its cached one is stale.
package bucket

import (
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// Errors that the caller can act on. Any other error means that a set is unavailable.
var (
	ErrNotFound = errors.New("bucket does not exist")
	ErrNotEmpty = errors.New("bucket is not empty")
	// ErrConflict means that concurrent requests kept changing the bucket. The client may retry.
	ErrConflict = errors.New("conflicting operations on the bucket are in progress")
)

// NotFoundError is an ErrNotFound. Its name tells the source bucket of a copy from the destination.
type NotFoundError struct{ Name string }

func (e *NotFoundError) Error() string { return fmt.Sprintf("%v: %q", ErrNotFound, e.Name) }

func (e *NotFoundError) Unwrap() error { return ErrNotFound }

// Bucket is one generation of one incarnation of a bucket.
type Bucket struct {
	Name string
	ID   record.BucketID
	// Generation is positive. It grows with every deletion that is aborted, with the enabling of versioning, with each change of the lifecycle rules, and after the recovery of any set.
	Generation uint64
	Created    time.Time
	// Settings may be stale in the bucket that WithBucket passes, because a change does not fence the generation.
	Settings Settings

	state state
}

// state is part of the disk format.
type state uint8

const (
	stateDeleted state = iota
	stateActive
	stateDeleting
	// stateEnabling precedes the first versioned generation. It has two unversioned generations: Generation for writes, which is
	// fenced first, and the next one for reads. Nothing commits under that one.
	stateEnabling
)

// CheckFence takes the highest diskapi.State.BucketFence in the replies of a quorum. It returns an error
// that wraps diskapi.ErrBucketFenced if b may be stale, which makes Store.WithBucket retry.
func (b Bucket) CheckFence(fence uint64) error {
	return diskapi.CheckFence(b.GetReadView().Generation, fence)
}

// GetReadView returns b with the generation whose fence ends its reads. No write may carry that generation.
func (b Bucket) GetReadView() Bucket {
	if b.state == stateEnabling {
		b.Generation, b.state = b.Generation+1, stateActive
	}
	return b
}

// Query selects a page of buckets. After is exclusive. A Limit of zero means all.
type Query struct {
	Prefix, After string
	Limit         int
}

// Page lists buckets by name.
type Page struct {
	Buckets     []Bucket
	IsTruncated bool
}
