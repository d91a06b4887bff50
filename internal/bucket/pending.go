package bucket

import (
	"context"
	"errors"
)

// Store is a gateway's access to buckets. It is safe for concurrent use. It does not validate names.
type Store struct{}

// Create creates a bucket. If it exists, Create succeeds and changes nothing.
func (s *Store) Create(ctx context.Context, name string) error { return errors.ErrUnsupported }

// Delete deletes an empty bucket.
func (s *Store) Delete(ctx context.Context, name string) error { return errors.ErrUnsupported }

// Get reads a bucket, bypassing the cache.
func (s *Store) Get(ctx context.Context, name string) (Bucket, error) {
	return Bucket{}, errors.ErrUnsupported
}

// List returns a page of buckets.
func (s *Store) List(ctx context.Context, query Query) (*Page, error) {
	return nil, errors.ErrUnsupported
}

// WithBucket calls operation with the cached bucket, and again with a fresh one while it returns diskapi.ErrBucketFenced.
func (s *Store) WithBucket(ctx context.Context, name string, operation func(Bucket) error) error {
	return errors.ErrUnsupported
}
