package inventory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
)

// Change is how a key differs between two listings.
type Change string

// The changes.
const (
	Added   Change = "added"
	Changed Change = "changed"
	Deleted Change = "deleted"
)

// Listing is one side of a comparison: a *Source or a *ManifestFile.
type Listing interface {
	getPrefix() string
	// visitEntries calls visit in key order, and stops at its first error.
	visitEntries(ctx context.Context, visit func(*Entry) error) error
}

func (s *Source) getPrefix() string { return s.Prefix }

func (s *Source) visitEntries(ctx context.Context, visit func(*Entry) error) error {
	return scan(ctx, s, "", copyEntries, func(run convertedRun[*entryBatch]) error {
		defer run.value.release()
		for entry := range run.value.visitEntries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		return nil
	})
}

// hasChanged compares times in whole seconds, which is all that some listings have.
func hasChanged(older, newer *Entry, comparesTimes bool) bool {
	return older.Size != newer.Size || (!bytes.Equal(older.ETag, newer.ETag) && !bytes.EqualFold(older.ETag, newer.ETag)) ||
		(comparesTimes && older.ModifiedMillis/1000 != newer.ModifiedMillis/1000)
}

var errComparisonStopped = errors.New("the comparison has stopped")

// Diff merges two listings and reports each difference, in key order. Keys are compared and
// reported by their names: the part after the last slash of their listing's prefix. After an error,
// the reports so far are correct but incomplete.
func Diff(ctx context.Context, older, newer Listing, comparesTimes bool, report func(change Change, name []byte) error) error {
	olderPrefix, newerPrefix := older.getPrefix(), newer.getPrefix()
	olderOffset, newerOffset := strings.LastIndexByte(olderPrefix, '/')+1, strings.LastIndexByte(newerPrefix, '/')+1
	if olderPrefix[olderOffset:] != newerPrefix[newerOffset:] {
		return fmt.Errorf("prefixes %q and %q differ after their last slash, so no names could match; end both with a slash", olderPrefix, newerPrefix)
	}
	var olderErr error
	pullOlder, stop := iter.Pull(func(yield func(*Entry) bool) {
		olderErr = older.visitEntries(ctx, func(entry *Entry) error {
			if !yield(entry) {
				return errComparisonStopped
			}
			return nil
		})
	})
	defer stop()
	olderEntry, hasOlder := pullOlder()
	// reportDeleted consumes the older entries before name, or all if name is nil. It returns the
	// older listing's error, which must not be mistaken for its end.
	reportDeleted := func(name []byte) error {
		for ; hasOlder && (name == nil || bytes.Compare(olderEntry.Key[olderOffset:], name) < 0); olderEntry, hasOlder = pullOlder() {
			if err := report(Deleted, olderEntry.Key[olderOffset:]); err != nil {
				return err
			}
		}
		return olderErr
	}
	var mergeErr error
	err := newer.visitEntries(ctx, func(entry *Entry) error {
		name := entry.Key[newerOffset:]
		switch mergeErr = reportDeleted(name); {
		case mergeErr != nil:
		case !hasOlder || !bytes.Equal(olderEntry.Key[olderOffset:], name):
			mergeErr = report(Added, name)
		default:
			if hasChanged(olderEntry, entry, comparesTimes) {
				mergeErr = report(Changed, name)
			}
			olderEntry, hasOlder = pullOlder()
		}
		return mergeErr
	})
	if err != nil {
		return cmp.Or(mergeErr, err)
	}
	return reportDeleted(nil)
}
