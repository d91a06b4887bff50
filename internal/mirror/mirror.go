// Package mirror implements "shardwalk sync": it makes a bucket or a directory a copy of another.
//
// If Run succeeds, every source object that did not change meanwhile is in the destination with the same bytes. A run
// joins both listings with the state into a plan, carries that out, and deletes last: only after complete listings and
// successful copies, and only what the source is shown to lack.
package mirror

import (
	"context"
	"sync/atomic"
	"time"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/directory"
)

// Location is a side of a sync: a bucket if Bucket is set, and otherwise the directory at Path.
type Location struct {
	Bucket *inventory.Source
	Path   string
}

// Mode says whether a run writes.
type Mode int

// The modes.
const (
	Write Mode = iota
	// DryRun reports what Write would do.
	DryRun
	// Check reports the differences.
	Check
)

// Options configure a run.
type Options struct {
	Mode Mode
	// Deletes removes what the source lacks. With Check, it makes that a difference.
	Deletes     bool
	DeleteLimit DeleteLimit
	// Include and Exclude are patterns of inventory.Filter, for names relative to each location.
	Include, Exclude []string
	// KeyListPath, if set, is a file for inventory.ReadKeyList. No other name is copied or deleted.
	KeyListPath string
	// IgnoresExisting copies an object only if the destination has none of its name.
	IgnoresExisting bool
	// AcceptedRecoveryID lets the destination follow the restore or recovery of the source that has this id.
	AcceptedRecoveryID string
	// ComparesHeaders sends two HEAD requests for each object that seems equal in two buckets.
	ComparesHeaders bool
	// HasOpaqueETags means that neither store's ETags can verify content.
	HasOpaqueETags bool
	// Concurrency bounds the objects and parts in progress.
	Concurrency int
	// BytesPerSecond is zero for no limit.
	BytesPerSecond int64
	// RetryTimeout is how long an unavailable store is retried.
	RetryTimeout time.Duration
	// StateDirectory holds the state of bucket destinations. It defaults to one in the user's cache directory.
	StateDirectory string
	// OnEvent is required. Its calls do not overlap.
	OnEvent func(Event)
	// Progress is optional.
	Progress *Progress
	// System defaults to directory.Kernel.
	System directory.System
}

// EventKind is what has happened to a name, or would without DryRun or Check.
type EventKind int

// The kinds of events.
const (
	// Added, Replaced and Deleted are changes of the destination.
	Added EventKind = iota
	Replaced
	Deleted
	// Failed fails the run, and Warned does not. Both have an Err.
	Failed
	Warned
)

// Event reports on one name, or on the run if Name is empty and Kind is Warned.
type Event struct {
	Kind EventKind
	Name string
	Size int64
	Err  error
}

// Progress may be read while a run updates it.
type Progress struct {
	// ListedCount is the number of names in the current listings.
	ListedCount atomic.Int64
	// PlannedCount names need a copy, a comparison or a delete, and FinishedCount have had it.
	PlannedCount, FinishedCount atomic.Int64
	ByteCount                   atomic.Int64
}

// Summary counts what a run has done, or would have.
type Summary struct {
	UnchangedCount int64 `json:"unchanged"`
	CopiedCount    int64 `json:"copied"`
	CopiedBytes    int64 `json:"copied_bytes"`
	DeletedCount   int64 `json:"deleted"`
	// KeptCount objects remain that the source's listing lacks.
	KeptCount int64 `json:"kept"`
	// SkippedCount objects were deleted or written in the source before they could be copied.
	SkippedCount int64 `json:"skipped"`
	FailedCount  int64 `json:"failed"`
	// IsExact is that of the source's last listing.
	IsExact bool `json:"exact"`
	// InexactReason is empty for a directory.
	InexactReason string `json:"inexact_reason,omitempty"`
}

// Run syncs once. The summary is nil if the locations could not be opened, and the error is nil only if the run kept its promise.
func Run(ctx context.Context, source, destination Location, options Options) (*Summary, error) {
	if options.Progress == nil {
		options.Progress = new(Progress)
	}
	if options.System == nil {
		options.System = directory.Kernel
	}
	filter, err := newNameFilter(options.Include, options.Exclude)
	if err != nil {
		return nil, err
	}
	opened := &pair{options: options, filter: filter}
	defer opened.release()
	if err := opened.open(ctx, source, destination); err != nil {
		return nil, err
	}
	run := newRun(opened)
	err = run.execute(ctx)
	if finishErr := opened.finish(ctx, run.summary.CopiedCount+run.summary.DeletedCount > 0); err == nil {
		err = finishErr
	}
	return &run.summary, err
}
