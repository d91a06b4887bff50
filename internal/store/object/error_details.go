package object

import (
	"crypto/md5"
	"fmt"

	"shardwalk/internal/record"
)

// NotFoundError is the ErrNotFound of a read. Its key tells the source of a copy from the destination.
type NotFoundError struct {
	Key string
	// Marker has IsMarker set if the key's newest version is that delete marker.
	Marker record.VersionID
}

func (e *NotFoundError) Error() string { return fmt.Sprintf("%v: %q", ErrNotFound, e.Key) }

func (e *NotFoundError) Unwrap() error { return ErrNotFound }

// NoSuchVersionError is the ErrNoSuchVersion of a read.
type NoSuchVersionError struct {
	Key       string
	VersionID record.VersionID
}

func (e *NoSuchVersionError) Error() string {
	return fmt.Sprintf("%v: %v of %q", ErrNoSuchVersion, e.VersionID, e.Key)
}

func (e *NoSuchVersionError) Unwrap() error { return ErrNoSuchVersion }

// MarkerError is the error of a read whose version id names a delete marker that exists.
type MarkerError struct {
	Key       string
	VersionID record.VersionID
}

func (e *MarkerError) Error() string {
	return fmt.Sprintf("version %v of %q is a delete marker", e.VersionID, e.Key)
}

// PartError is an ErrInvalidPart or ErrPartTooSmall with the element of a completion's list that causes it.
type PartError struct {
	Number int
	ETag   [md5.Size]byte
	// Size is set only for ErrPartTooSmall.
	Size int64

	cause error
}

func newPartError(listed CompletedPart, size int64, cause error) error {
	return &PartError{listed.Number, listed.ETag, size, cause}
}

func (e *PartError) Error() string { return e.cause.Error() }

func (e *PartError) Unwrap() error { return e.cause }

// SizeError is an ErrTooLarge with the size that a body has declared or reached.
type SizeError struct{ Size int64 }

func (e *SizeError) Error() string {
	return fmt.Sprintf("%v: it has at least %d bytes; use a multipart upload", ErrTooLarge, e.Size)
}

func (e *SizeError) Unwrap() error { return ErrTooLarge }
