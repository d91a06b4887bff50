package inventory

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
)

// EntryStream is a sequence of entries in ascending byte order of their keys.
type EntryStream interface {
	// GetPrefix returns a prefix of all keys. The name of a key is its part after the last slash of that prefix.
	GetPrefix() string
	// VisitEntries calls visit in key order, and stops at its first error. An entry is valid only during visit.
	VisitEntries(ctx context.Context, visit func(*Entry) error) error
}

// getNameOffset returns the index in a stream's keys at which their names start.
func getNameOffset(stream EntryStream) int {
	return strings.LastIndexByte(stream.GetPrefix(), '/') + 1
}

// Join visits each name of either stream, in order. The entry of a stream that lacks the name is nil.
// Another goroutine reads left ahead.
func Join(ctx context.Context, left, right EntryStream, visit func(name []byte, leftEntry, rightEntry *Entry) error) error {
	leftPrefix, rightPrefix := left.GetPrefix(), right.GetPrefix()
	leftOffset, rightOffset := getNameOffset(left), getNameOffset(right)
	if leftPrefix[leftOffset:] != rightPrefix[rightOffset:] {
		return fmt.Errorf("prefixes %q and %q differ after their last slash, so no names could match; end both with a slash", leftPrefix, rightPrefix)
	}
	leftCursor := StartCursor(ctx, left)
	defer leftCursor.Close()
	leftEntry, leftErr := leftCursor.ReadEntry()
	// visitLeft consumes the left entries before name, or all if name is nil. It returns the
	// left stream's error, which must not be mistaken for its end.
	visitLeft := func(name []byte) error {
		for ; leftEntry != nil && (name == nil || bytes.Compare(leftEntry.Key[leftOffset:], name) < 0); leftEntry, leftErr = leftCursor.ReadEntry() {
			if err := visit(leftEntry.Key[leftOffset:], leftEntry, nil); err != nil {
				return err
			}
		}
		return leftErr
	}
	var joinErr error
	err := right.VisitEntries(ctx, func(entry *Entry) error {
		name := entry.Key[rightOffset:]
		switch joinErr = visitLeft(name); {
		case joinErr != nil:
		case leftEntry == nil || !bytes.Equal(leftEntry.Key[leftOffset:], name):
			joinErr = visit(name, nil, entry)
		default:
			joinErr = visit(name, leftEntry, entry)
			leftEntry, leftErr = leftCursor.ReadEntry()
		}
		return joinErr
	})
	if err != nil {
		return cmp.Or(joinErr, err)
	}
	return visitLeft(nil)
}
