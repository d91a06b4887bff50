// Package storage is the contract between a sync and its two sides, each of which is a bucket or a directory.
//
// Every method makes one attempt, and is safe for concurrent use unless it says otherwise. Its error has at most one of
// this package's classes, which tells the caller what to do next.
package storage

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"net/http"

	"shardwalk/internal/inventory"
)

// A directory's listing has these values as the Size of an entry that is no object. An empty directory is an
// object: its name ends in a slash, and its size is zero.
const (
	// SizeOfParent marks a directory that has entries. Its name ends in a slash.
	SizeOfParent = -1 - iota
	// SizeOfSpecialFile marks a socket, FIFO, device or other symbolic link.
	SizeOfSpecialFile
	// SizeOfUnreadable marks a file or directory about which nothing is known. Its ETag is the error message.
	SizeOfUnreadable
	// SizeOfDirectoryLink marks a symbolic link to a directory.
	SizeOfDirectoryLink
)

// These are the ETags of a directory in a listing. It is empty if the file system cannot keep the difference.
const (
	// ETagOfMarker says that the directory is the copy of an object whose key ends in a slash. It is an object even if it has entries.
	ETagOfMarker = "marker"
	// ETagOfPlainDirectory is that of any other.
	ETagOfPlainDirectory = "directory"
)

// IsMarkerETag takes the ETag of an object or a directory whose name ends in a slash.
func IsMarkerETag(etag string) bool { return etag != "" && etag != ETagOfPlainDirectory }

// Object identifies one version of an object or file.
type Object struct {
	// Name is relative to the side's prefix or directory.
	Name string
	Size int64
	// ETag has no quotes. A file's is no digest, but changes whenever the file may have.
	ETag           string
	ModifiedMillis int64
}

// Info is what a side knows about an object beyond its listing.
type Info struct {
	Object
	// Header has the headers that a copy keeps. It is nil for a file.
	Header http.Header
	// Permissions is zero for an object in a bucket.
	Permissions fs.FileMode
	// HasMD5ETag means that the ETag is the MD5 of the content, or of its parts' MD5s.
	HasMD5ETag bool
	// Checksum, unless it is nil, covers the whole content.
	Checksum *Checksum
	// CompositeChecksum, unless it is nil, is the hash of the hashes of the object's original parts.
	CompositeChecksum *Checksum
	// IsSettled means that any write that this read may miss gives the object another time. For a file, only Open sets it.
	IsSettled bool
}

// Listing is one pass over a side. Its keys are the names after GetPrefix.
type Listing interface {
	inventory.EntryStream
	// GetEnd may be called once VisitEntries has succeeded. The caller closes the result.
	GetEnd() ListingEnd
}

// ListingEnd says how a listing relates to one instant.
type ListingEnd struct {
	// IsExact means that the entries, with Changes applied, include every object that existed at one instant.
	IsExact       bool
	InexactReason string
	// DirectoryTimeHash differs between two listings of a directory tree if any name in it was changed in between.
	DirectoryTimeHash uint64
	Changes           iter.Seq2[*inventory.KeyChange, error]
	// FindListedEntry, unless it is nil, returns the entry that the listing had for key, or nil. The keys of its calls must ascend.
	FindListedEntry func(key []byte) (*inventory.Entry, error)
	Close           func()
}

// Side is a source or a destination.
type Side interface {
	IsDirectory() bool
	// HasOnlyMD5ETags reports whether Info.HasMD5ETag is known to hold for every object, without a request.
	HasOnlyMD5ETags() bool
	// HasBlockAPI reports whether this is a Shardwalk store, whose listings are normally exact, and which stores a write under its own key.
	HasBlockAPI() bool
	// NewListing returns a pass, which can be exact only if tracksChanges is set.
	NewListing(tracksChanges bool) Listing
	// Stat returns the current version. ErrNotFound is proof that there is none.
	Stat(ctx context.Context, name string) (Info, error)
	// FindListed returns the version that a listing shows, or ErrNotFound. It also finds a key that no URL of the store addresses.
	FindListed(ctx context.Context, name string) (Object, error)
	// Open reads length bytes from offset. It, or at the latest the Read that would return the last byte, fails with
	// ErrChanged or ErrNotFound unless the bytes are those of object.
	Open(ctx context.Context, object Object, offset, length int64) (io.ReadCloser, Info, error)
	// GetPartSize returns the size of a part of a multipart object, counted from 1, or ErrUnsupported.
	GetPartSize(ctx context.Context, object Object, partNumber int) (int64, error)
}

// Body is the content of an object or a part.
type Body struct {
	// Data is used if Reader is nil. A Reader's error fails the write, and the Reader may still be read after a failure.
	Data   []byte
	Reader io.Reader
	Size   int64
	// MD5 is nil if it is unknown.
	MD5 *Digest
}

// Part is a range of an object. Numbers start at 1.
type Part struct {
	Number       int
	Offset, Size int64
}

// Written is a complete copy that awaits Publish.
type Written struct {
	// Object's ModifiedMillis is an upper bound of the time that a listing will show.
	Object
	// HasMD5ETag is as in Info.
	HasMD5ETag bool
	// StagedID names the file in which a directory keeps the copy until Publish.
	StagedID uint64
	// Replaces allows Publish to replace a file. Without it, a file whose name differs only in case is safe.
	Replaces bool
	// Err is the result of Publish.
	Err error
}

// Destination is a side that can be written. No failure leaves partial content under an object's name.
type Destination interface {
	Side
	// CheckName fails if the destination can never hold an object of this name and size.
	CheckName(name string, size int64) error
	// MayRewriteName reports whether name is no clean path, so that a write of it may reach an object outside the location.
	MayRewriteName(name string) bool
	// Put writes a copy of source.
	Put(ctx context.Context, source Info, body Body) (Written, error)
	// BeginUpload starts a copy of source in parts.
	BeginUpload(ctx context.Context, source Info) (Upload, error)
	// Publish gives copies their names, and updates their Object and Err. Its calls must not overlap. After its own
	// error, no copy can be published any more.
	Publish(copies []*Written) error
	// Discard removes a copy that Publish has kept, because its Err is a BlockedError. It may be published again instead.
	Discard(blocked Written)
	// Sync makes everything that was published or deleted durable.
	Sync() error
	// Delete succeeds for an absent name, and fails with ErrChanged for a directory that has entries and is no marker.
	Delete(ctx context.Context, name string) error
}

// Upload is a copy in parts, which ends with a successful Complete or with Abort. A directory's accepts any ranges as
// parts, and is an io.ReaderAt of what they wrote.
type Upload interface {
	// WritePart may be repeated. It returns the MD5 of what the destination received, or nil.
	WritePart(ctx context.Context, part Part, body Body) (*Digest, error)
	Complete(ctx context.Context) (Written, error)
	Abort(ctx context.Context)
}

// ServerCopier is a destination that reads the source by itself. ErrUnsupported means that the caller has to.
type ServerCopier interface {
	// CopyObject also reports whether source was settled.
	CopyObject(ctx context.Context, source Object) (written Written, isSettled bool, err error)
	// CopyPart is WritePart for an upload of this destination.
	CopyPart(ctx context.Context, upload Upload, source Object, part Part) (*Digest, error)
}
