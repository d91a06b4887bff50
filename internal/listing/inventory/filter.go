package inventory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bmatcuk/doublestar/v4"
)

// Filter selects the objects of a manifest. The zero value selects all.
type Filter struct {
	// ModifiedSince is inclusive and ModifiedBefore is exclusive, so that consecutive periods share no object.
	ModifiedSince  time.Time `json:"modified_since,omitzero"`
	ModifiedBefore time.Time `json:"modified_before,omitzero"`
	// MinSize and MaxSize are inclusive.
	MinSize int64  `json:"min_size,omitzero"`
	MaxSize *int64 `json:"max_size,omitzero"`
	// A key must match one of Include, if there are any, and none of Exclude.
	Include []string `json:"include,omitempty"`
	Exclude []string `json:"exclude,omitempty"`
}

// Validate refuses a malformed pattern, and bounds that no object can meet.
func (f *Filter) Validate() error {
	for _, pattern := range slices.Concat(f.Include, f.Exclude) {
		if pattern == "" || !doublestar.ValidatePattern(pattern) {
			return fmt.Errorf(`pattern %q is empty or has an unfinished [, { or \`, pattern)
		}
	}
	if f.MaxSize != nil && f.MinSize > *f.MaxSize {
		return fmt.Errorf("minimum size %d is above maximum size %d", f.MinSize, *f.MaxSize)
	}
	if !f.ModifiedBefore.IsZero() && !f.ModifiedSince.Before(f.ModifiedBefore) {
		return fmt.Errorf("the period from %s to %s is empty", f.ModifiedSince.Format(time.RFC3339), f.ModifiedBefore.Format(time.RFC3339))
	}
	return nil
}

func (f *Filter) selectsEntry(entry *Entry) bool {
	return entry.Size >= f.MinSize && (f.MaxSize == nil || entry.Size <= *f.MaxSize) &&
		(f.ModifiedSince.IsZero() || !time.UnixMilli(entry.ModifiedMillis).Before(f.ModifiedSince)) &&
		(f.ModifiedBefore.IsZero() || time.UnixMilli(entry.ModifiedMillis).Before(f.ModifiedBefore)) &&
		f.selectsKey(entry.Key)
}

func (f *Filter) selectsKey(key []byte) bool {
	return (len(f.Include) == 0 || matchesAnyPattern(f.Include, string(key))) && (len(f.Exclude) == 0 || !matchesAnyPattern(f.Exclude, string(key)))
}

func (f *Filter) hasSizeOrTimeBound() bool {
	return f.MinSize > 0 || f.MaxSize != nil || !f.ModifiedSince.IsZero() || !f.ModifiedBefore.IsZero()
}

// matchesAnyPattern compares a pattern that has a slash with the whole key, and any other with the key's last segment.
func matchesAnyPattern(patterns []string, key string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if strings.Contains(pattern, "/") {
			return doublestar.MatchUnvalidated(pattern, key)
		}
		return doublestar.MatchUnvalidated(pattern, key[strings.LastIndexByte(key, '/')+1:])
	})
}
