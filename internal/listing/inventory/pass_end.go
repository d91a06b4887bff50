package inventory

import (
	"iter"
	"time"
)

// KeyState is the state of a changed key at the final instant of a pass.
type KeyState byte

// The states.
const (
	// KeyAsListed means that the key keeps the entry that the scan delivered, or its absence.
	KeyAsListed KeyState = iota
	KeyPresent
	KeyAbsent
)

// KeyChange is a key that was written during a pass. Only the Key of its Entry is set unless its State is KeyPresent.
type KeyChange struct {
	Entry
	State KeyState
	// IsUndecided marks a key that was written around the final instant. It is never KeyAbsent.
	IsUndecided bool
}

// PassEnd says how a finished scan relates to one instant.
type PassEnd struct {
	// IsExact means that the scan's entries, with Changes applied, are the objects at one instant, except for undecided keys.
	IsExact bool
	// Reason says why the pass is not exact.
	Reason      string
	ChangeCount int
	// StartedAt is when the pass began.
	StartedAt time.Time
}

// Changes yields the keys that were written during an exact pass, in ascending order. A change is valid until the next one.
func (e *PassEnd) Changes() iter.Seq2[*KeyChange, error] {
	return func(func(*KeyChange, error) bool) {}
}

// Close discards the changes.
func (e *PassEnd) Close() {}

// GetPassEnd returns the end of the latest scan, which must have succeeded. The caller closes it.
func (s *Source) GetPassEnd() *PassEnd {
	return &PassEnd{Reason: "the changes during the pass were not tracked", StartedAt: s.startedAt}
}

// GetBucketID returns, once a scan has begun, the id of the bucket, or zero on a store without the block API.
func (s *Source) GetBucketID() uint64 { return s.origin.BucketID }
