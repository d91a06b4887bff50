package inventory

import (
	"bytes"
	"context"
	"fmt"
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
	EntryStream
	// getScope returns nil if the scope is unknown. It is available from the first visit on, and verified once VisitEntries returns nil.
	getScope() *scopeRecord
	// getUnverifiedScope also returns a record that turns out to describe other keys, so it is the same at every visit.
	getUnverifiedScope() *scopeRecord
	// getKeySpelling is available after VisitEntries.
	getKeySpelling() keySpelling
	// GetScopeError reports, after VisitEntries, a scope record that is invalid or describes other keys.
	GetScopeError() error
}

// GetPrefix implements EntryStream.
func (s *Source) GetPrefix() string { return s.Prefix }

func (s *Source) getScope() *scopeRecord {
	return &scopeRecord{Location: s.Location, bucketOrigin: s.origin, Filter: s.Filter}
}

func (s *Source) getUnverifiedScope() *scopeRecord { return s.getScope() }

func (s *Source) getKeySpelling() keySpelling { return exactSpelling }

// GetScopeError returns nil, because a scan that succeeds is complete.
func (s *Source) GetScopeError() error { return nil }

// VisitEntries implements EntryStream with one pass.
func (s *Source) VisitEntries(ctx context.Context, visit func(*Entry) error) error {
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

// DiffOptions adjust a comparison. The zero value is the safe default.
type DiffOptions struct {
	// ComparesTimes makes another modification time a change.
	ComparesTimes bool
	// ReportsRewrites does the same for known times, if both listings are provably of one location.
	ReportsRewrites bool
	// OmitsDeletions reports no deleted keys, so the newer listing may have any scope.
	OmitsDeletions bool
	// AssumesComplete lets a newer manifest without a scope record stand for all keys.
	AssumesComplete bool
	// AllowsOtherLocation reports deletions even if the locations suggest a wrong argument.
	AllowsOtherLocation bool
}

// hasChanged ignores an unknown size, because the ETag alone identifies the content. It compares
// times in whole seconds, which is all that some listings have.
func hasChanged(older, newer *Entry, comparesTimes bool) (bool, error) {
	const md5HexLength = 32
	if older.Size != newer.Size && older.Size != unknownValue && newer.Size != unknownValue {
		return true, nil
	}
	if !bytes.Equal(older.ETag, newer.ETag) && !bytes.EqualFold(older.ETag, newer.ETag) {
		minLength, maxLength := min(len(older.ETag), len(newer.ETag)), max(len(older.ETag), len(newer.ETag))
		if minLength == 0 || (minLength < md5HexLength && maxLength >= md5HexLength && bytes.EqualFold(older.ETag[:minLength], newer.ETag[:minLength])) {
			return false, fmt.Errorf("key %q cannot be compared, because an ETag is missing or truncated: %.80q in OLD and %.80q in NEW", newer.Key, older.ETag, newer.ETag)
		}
		return true, nil
	}
	if comparesTimes && (older.ModifiedMillis == unknownValue || newer.ModifiedMillis == unknownValue) {
		return false, fmt.Errorf("the modification time of key %q is null, or lacks its time zone or unit; compare without --times", newer.Key)
	}
	return comparesTimes && older.ModifiedMillis/1000 != newer.ModifiedMillis/1000, nil
}

// Diff compares two listings and reports each difference, in key order. Keys are compared and
// reported by their names: the part after the last slash of their listing's prefix.
//
// The reports are valid only if Diff returns nil, because a manifest is known to be sorted and
// complete only at its end. The caller must not act on them, or pass them on, before then.
func Diff(ctx context.Context, older, newer Listing, options DiffOptions, report func(change Change, name []byte) error) error {
	checker := scopeChecker{older: older, newer: newer, options: options}
	err := Join(ctx, older, newer, func(name []byte, olderEntry, newerEntry *Entry) error {
		checker.hasNewerKeys = checker.hasNewerKeys || newerEntry != nil
		checker.noteAmbiguousKey(olderEntry, newerEntry)
		switch {
		case olderEntry == nil:
			return report(Added, name)
		case newerEntry != nil:
			if checker.commonKeyCount++; isSameObject(olderEntry, newerEntry) {
				checker.commonObjectCount++
			}
			comparesTimes := options.ComparesTimes || options.ReportsRewrites && checker.isRewritten(olderEntry, newerEntry)
			if isChanged, err := hasChanged(olderEntry, newerEntry, comparesTimes); !isChanged {
				return err
			}
			return report(Changed, name)
		case !options.OmitsDeletions && checker.admitDeletion(name):
			return report(Deleted, name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return checker.checkResult()
}
