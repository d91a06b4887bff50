package inventory

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"time"
)

// clockTolerance is how far a node's clock may be behind the one that dated the start of a pass.
const clockTolerance = 30 * time.Second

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
	// GetPassEnd is available after VisitEntries, and mayHaveChanges, which is true if it has any, from the first visit on.
	GetPassEnd() *PassEnd
	mayHaveChanges() bool
}

// GetPrefix implements EntryStream.
func (s *Source) GetPrefix() string { return s.Prefix }

func (s *Source) getScope() *scopeRecord {
	return &scopeRecord{Location: s.Location, bucketOrigin: s.origin, Filter: s.Filter}
}

func (s *Source) getUnverifiedScope() *scopeRecord { return s.getScope() }

func (s *Source) mayHaveChanges() bool { return s.isWatched }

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
	// ReportsRewrites also reports a key that may have been written again, if both listings are provably of one location.
	ReportsRewrites bool
	// OmitsDeletions reports no deleted keys, so the newer listing may have any scope.
	OmitsDeletions bool
	// AssumesComplete lets a newer manifest without a scope record stand for all keys.
	AssumesComplete bool
	// AllowsOtherLocation reports deletions even if the locations suggest a wrong argument.
	AllowsOtherLocation bool
	// UsesRecordedPrefix makes the names of two manifests, which have no Prefix, relative to that of their scope records.
	UsesRecordedPrefix bool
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

// comparison is the state of one Diff.
type comparison struct {
	scopeChecker
	differences differenceSpool
	common      commonSpool

	// rewriteRule is nil until both scopes are available.
	rewriteRule *rewriteRule
	// row is the name that is being reported. Its reported form omits directory.
	row pairRow
	// revertedNames are the remaining results of listRevertedNames.
	revertedNames []string
	directory     []byte
	outsideErr    error
}

// rewriteRule says which keys may have had other content between two listings, although both have the same.
type rewriteRule struct {
	isEnabled bool
	// An object from sinceMillis on may have been written again after the older pass, within the second of its time.
	sinceMillis int64
	// hasRemovedVersions is set if the record of a newer manifest names any. A Source has mayHaveChanges instead.
	hasRemovedVersions bool
}

// newRewriteRule uses a record even if it turns out to be stale, which can only add keys to the report.
func (c *comparison) newRewriteRule() *rewriteRule {
	older, newer := c.older.getUnverifiedScope(), c.newer.getUnverifiedScope()
	rule := &rewriteRule{sinceMillis: math.MaxInt64}
	rule.isEnabled = c.options.ReportsRewrites && older != nil && newer != nil && older.Bucket == newer.Bucket &&
		older.isProvenEqual(newer.bucketOrigin) && c.older.GetPrefix() == c.newer.GetPrefix()
	rule.hasRemovedVersions = rule.isEnabled && len(newer.RemovedVersions.Keys) > 0
	if rule.isEnabled && !older.StartedAt.IsZero() {
		rule.sinceMillis = older.StartedAt.Add(-clockTolerance).UnixMilli()
	}
	return rule
}

// hasChangedTime reports whether the times of a key with the same content make it a change. Each may be unknownValue.
func (c *comparison) hasChangedTime(olderMillis, newerMillis int64) bool {
	if c.rewriteRule == nil {
		c.rewriteRule = c.newRewriteRule()
	}
	isOtherSecond := olderMillis != unknownValue && newerMillis != unknownValue && olderMillis/1000 != newerMillis/1000
	return c.options.ComparesTimes && isOtherSecond || c.rewriteRule.isEnabled && (isOtherSecond || max(olderMillis, newerMillis) >= c.rewriteRule.sinceMillis)
}

// addPair takes the rows of one name.
func (c *comparison) addPair(name []byte, older, newer *Entry) error {
	c.hasNewerKeys = c.hasNewerKeys || newer != nil
	c.noteAmbiguousKey(older, newer)
	if older == nil || newer == nil {
		return c.differences.addPair(name, older, newer)
	}
	if c.commonKeyCount++; isSameObject(older, newer) {
		c.commonObjectCount++
	}
	switch isChanged, err := hasChanged(older, newer, c.options.ComparesTimes); {
	case err != nil:
		return err
	case isChanged || c.hasChangedTime(older.ModifiedMillis, newer.ModifiedMillis):
		return c.differences.addPair(name, older, newer)
	case c.older.mayHaveChanges() || c.newer.mayHaveChanges() || c.rewriteRule.hasRemovedVersions:
		c.common.addEntry(name, older)
	}
	return nil
}

// Diff compares two listings, each as of the end of its pass if that is exact, and reports each difference, in key order.
// Keys are compared and reported by their names: the part after the last slash of their listing's prefix.
//
// The reports are valid only if Diff returns nil, because some checks of the listings' scopes need all of them.
// The caller must not act on them, or pass them on, before then.
func Diff(ctx context.Context, older, newer Listing, options DiffOptions, report func(change Change, name []byte) error) error {
	c := &comparison{scopeChecker: scopeChecker{older: older, newer: newer, options: options}}
	defer c.differences.file.Close()
	defer c.common.file.Close()
	for _, listing := range [2]Listing{older, newer} {
		if source, isSource := listing.(*Source); isSource {
			source.TracksChanges, source.ListsRemovedVersions = true, options.ReportsRewrites && listing == newer
		}
	}
	if err := Join(ctx, older, newer, c.addPair); err != nil {
		return err
	}
	defer older.GetPassEnd().Close()
	defer newer.GetPassEnd().Close()
	if options.UsesRecordedPrefix {
		c.directory = []byte(GetRecordedDirectory(older, newer))
	}
	if err := c.reportChanges(report); err != nil {
		return err
	}
	return cmp.Or(c.checkResult(), c.outsideErr)
}
