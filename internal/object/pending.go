// Package object stores objects and multipart uploads as erasure-coded payloads of the quorum register.
package object

import (
	"context"
	"errors"
	"io"
)

type manifest struct{}

// Store is a gateway's access to objects. It is safe for concurrent use.
type Store struct{}

// Put stores an object.
func (s *Store) Put(ctx context.Context, bucketName, key string, metadata Metadata, body Body) (*Info, error) {
	return nil, errors.ErrUnsupported
}

// Head returns an object's description.
func (s *Store) Head(ctx context.Context, bucketName, key string) (*Info, error) {
	return nil, errors.ErrUnsupported
}

// Get opens the range that selectRange chooses, or the whole object if selectRange is nil. selectRange may be
// called again if the object is overwritten; its error is returned. The first bytes are read before Get returns.
// A copy is a Put or PutPart whose Body.Reader is the result.
func (s *Store) Get(ctx context.Context, bucketName, key string, selectRange func(*Info) (Range, error)) (*Reader, error) {
	return nil, errors.ErrUnsupported
}

// Delete deletes an object. It succeeds for an absent key.
func (s *Store) Delete(ctx context.Context, bucketName, key string) error {
	return errors.ErrUnsupported
}

// GetPartRange returns the range of a part by its position, from 1. An object from Put has one part. The error is ErrInvalidPart.
func (i *Info) GetPartRange(number int) (Range, error) { return Range{}, errors.ErrUnsupported }

// Reader reads a range of one version of an object. It must be closed.
type Reader struct {
	Info  *Info
	Range Range
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) { return 0, errors.ErrUnsupported }

// CopyTo writes the rest of the range without an intermediate copy. interrupt is like Body.Interrupt, for writer.Write.
func (r *Reader) CopyTo(writer io.Writer, interrupt func()) error { return errors.ErrUnsupported }

// Close releases the reader's buffers.
func (r *Reader) Close() {}

// CreateUpload starts a multipart upload and returns its id.
func (s *Store) CreateUpload(ctx context.Context, bucketName, key string, options UploadOptions) (string, error) {
	return "", errors.ErrUnsupported
}

// PutPart stores a part.
func (s *Store) PutPart(ctx context.Context, bucketName, key, uploadID string, number int, body Body) (*Part, error) {
	return nil, errors.ErrUnsupported
}

// ListParts returns up to limit parts whose numbers exceed marker.
func (s *Store) ListParts(ctx context.Context, bucketName, key, uploadID string, marker, limit int) (*PartPage, error) {
	return nil, errors.ErrUnsupported
}

// ListUploads returns a page of the uploads in progress.
func (s *Store) ListUploads(ctx context.Context, bucketName string, query UploadQuery) (*UploadPage, error) {
	return nil, errors.ErrUnsupported
}

// CompleteUpload assembles the object. A repeat succeeds.
func (s *Store) CompleteUpload(ctx context.Context, bucketName, key, uploadID string, completion Completion) (*Info, error) {
	return nil, errors.ErrUnsupported
}

// AbortUpload deletes an upload and its parts.
func (s *Store) AbortUpload(ctx context.Context, bucketName, key, uploadID string) error {
	return errors.ErrUnsupported
}
