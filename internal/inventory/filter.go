package inventory

import (
	"fmt"
	"slices"
	"time"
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

	// hasVersion1Patterns is set for the filter of a scope record of version 1.
	hasVersion1Patterns bool
}

// Validate refuses a malformed pattern, and bounds that no object can meet.
func (f *Filter) Validate() error {
	for _, pattern := range slices.Concat(f.Include, f.Exclude) {
		if _, err := compilePattern(pattern); err != nil {
			return err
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
		f.SelectsKey(entry.Key)
}

// SelectsKey applies only the patterns.
func (f *Filter) SelectsKey(key []byte) bool {
	return (len(f.Include) == 0 || f.matchesAnyPattern(f.Include, string(key))) && (len(f.Exclude) == 0 || !f.matchesAnyPattern(f.Exclude, string(key)))
}

func (f *Filter) hasSizeOrTimeBound() bool {
	return f.MinSize > 0 || f.MaxSize != nil || !f.ModifiedSince.IsZero() || !f.ModifiedBefore.IsZero()
}
