package storage

import (
	"errors"
	"fmt"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// The classes of errors.
var (
	// ErrNotFound and ErrChanged mean that the expected version of an object no longer exists.
	ErrNotFound = errors.New("the object does not exist")
	ErrChanged  = errors.New("the object has changed")
	// ErrExists means that a write that may only create an object has met one.
	ErrExists = errors.New("the destination has the object already")
	// ErrRewrittenKey is an ErrNotFound: a request for the key reaches the object of another key.
	ErrRewrittenKey = Classify(errors.New("the store takes the key for another one"), ErrNotFound)
	// ErrTransient is a failure of one request, ErrUnavailable one of the store, and ErrSlowDown its overload or that of the link. A retry may succeed.
	ErrTransient   = errors.New("the request failed")
	ErrUnavailable = errors.New("the store is unavailable")
	ErrSlowDown    = errors.New("the store is overloaded")
	// ErrAmbiguousRefusal is an ErrUnavailable that may be an ErrSlowDown, because the response has no error code, as for a HEAD.
	ErrAmbiguousRefusal = Classify(errors.New("the store is unavailable or overloaded"), ErrUnavailable)
	// ErrUnreadable accompanies an ErrUnavailable of a request that reads an object. That object alone may be the cause.
	ErrUnreadable = errors.New("the object cannot be read")
	// ErrCorrupt means that content does not match its digest.
	ErrCorrupt = errors.New("the content is corrupt")
	ErrNoSpace = errors.New("the destination is full")
	// ErrFatal means that every later request will fail too.
	ErrFatal       = errors.New("the access key, the bucket or the directory no longer exists")
	ErrUnsupported = errors.New("the store does not implement the request")
)

type classifiedError struct {
	error
	class error
}

func (e classifiedError) Unwrap() []error { return []error{e.class, e.error} }

// Classify returns an error with the message of err that also matches class.
func Classify(err, class error) error { return classifiedError{err, class} }

// IsSuperseded reports whether err is ErrNotFound or ErrChanged.
func IsSuperseded(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrChanged) }

// BlockedError means that a file cannot get its name before another entry of the destination is deleted.
type BlockedError struct {
	// Path is the name or one of its ancestors. With FoldsNames, the entry may spell it in another case or normalization form.
	Path       string
	FoldsNames bool
	Reason     string
}

func (e *BlockedError) Error() string {
	return fmt.Sprintf("%q in the destination %s", e.Path, e.Reason)
}

// FoldName returns the same text for all names that a file system may take for one.
func FoldName(name string) string { return norm.NFD.String(cases.Fold().String(norm.NFD.String(name))) }
