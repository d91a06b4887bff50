// Package inventory lists a bucket in parallel and delivers the result in key order: as a manifest
// file, as usage totals, or as the differences from another listing.
//
// A scan has the guarantees of one pass (G2 to G4). Over the block API it is one pass. On other
// stores, its key ranges partition the keys, and each is a listing that begins after the scan does.
package inventory

import (
	"context"
	"fmt"
	"strings"

	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/s3/s3client"
)

// Location is a bucket and a literal key prefix.
type Location struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix"`
}

// ParseLocation parses s3://bucket/prefix. As in the AWS CLI, the prefix is not percent-decoded.
func ParseLocation(text string) (Location, error) {
	scheme, path, _ := strings.Cut(text, "://")
	bucket, prefix, _ := strings.Cut(path, "/")
	if !strings.EqualFold(scheme, "s3") || bucket == "" {
		return Location{}, fmt.Errorf("location %q must have the form s3://bucket or s3://bucket/prefix", text)
	}
	return Location{bucket, prefix}, nil
}

// String returns the location as ParseLocation reads it.
func (l Location) String() string {
	return "s3://" + l.Bucket + "/" + l.Prefix
}

// Source is the keys under a location of one store.
type Source struct {
	Location
	Endpoints *s3client.EndpointGroup
	Filter    Filter
	// Concurrency and Gzip apply to stores without the block API. Concurrency is the number of ranges that are listed or buffered at once.
	Concurrency int
	// Gzip accepts compressed pages. It is off because it costs CPU at both ends. Turn it on
	// if the network limits the client (journal/measurements/full-rig.md).
	Gzip bool
	// SortsPages lists a store without split points whole, into TMPDIR, before it delivers a key. Set it after ErrUnordered.
	SortsPages bool
	// OnProgress, if set, is called after each page or block, from one goroutine.
	OnProgress func(Progress)
	// TracksChanges makes a scan follow the writes during it, for GetPassEnd.
	TracksChanges bool
	// ListsRemovedVersions makes a scan with TracksChanges ask for the removed versions, which DiffOptions.ReportsRewrites needs of the newer listing.
	ListsRemovedVersions bool
	// KeepsListedEntries keeps the blocks of an exact pass in TMPDIR until its PassEnd is closed, for NewListedCursor.
	KeepsListedEntries bool
	// AppliesChanges makes the scan of an exact pass deliver the objects at its final instant. It is off because the entries then
	// wait in TMPDIR until the pass ends. Turn it on for a consumer that ignores the scope record (journal/decisions/tools/python-package.md).
	AppliesChanges bool

	// origin and end are those of the latest scan. isWatched is set before its first key if it can become exact.
	origin    bucketOrigin
	end       *PassEnd
	isWatched bool
	// replaced is scopeRecord.Replaced.
	replaced passSummary
	// resumed, if set, is the first part of the scan. No other origin is accepted.
	resumed *checkpoint
}

// Progress says how much of a scan has been delivered.
type Progress struct {
	// ObjectCount includes the objects that the filter rejects.
	ObjectCount int
}

// convertedRun is a non-empty run of consecutive keys, in the form that the scan's consumer needs.
type convertedRun[Value any] struct {
	value Value
	// lastKey and listedCount include the keys that the filter rejects, and selected does not.
	lastKey     string
	listedCount int
	selected    keySummary
}

// runConverter converts a run. It is called concurrently.
type runConverter[Value any] func(entrySequence) convertedRun[Value]

// scan passes every selected key above startAfter to convert, concurrently, and the results to
// consume, in key order. convert must read all its entries, once, and keep none.
func scan[Value any](ctx context.Context, source *Source, startAfter string, convert func(entrySequence) Value, consume func(convertedRun[Value]) error) error {
	convertRun := newRunConverter(&source.Filter, convert)
	if source.AppliesChanges {
		return scanFinalEntries(ctx, source, startAfter, convertRun, consume)
	}
	return scanRuns(ctx, source, startAfter, convertRun, consume)
}

// scanRuns delivers the entries as they are read.
func scanRuns[Value any](ctx context.Context, source *Source, startAfter string, convertRun runConverter[Value], consume func(convertedRun[Value]) error) error {
	return source.readPass(ctx,
		func(pass *blockclient.Pass) error {
			return source.watchPass(ctx, pass, func() error {
				return scanBlocks(ctx, source, pass, startAfter, convertRun, func(run convertedRun[Value]) error {
					startAfter = run.lastKey
					return consume(run)
				})
			})
		},
		func() error { return scanPages(ctx, source, startAfter, convertRun, consume) })
}

func newRunConverter[Value any](filter *Filter, convert func(entrySequence) Value) runConverter[Value] {
	return func(entries entrySequence) (run convertedRun[Value]) {
		var lastEntry *Entry
		run.value = convert(func(yield func(*Entry) bool) {
			for lastEntry = range entries {
				if run.listedCount++; filter.selectsEntry(lastEntry) {
					run.selected.addEntry(lastEntry)
					yield(lastEntry)
				}
			}
		})
		if lastEntry != nil {
			run.lastKey = string(lastEntry.Key)
		}
		return run
	}
}

func (s *Source) reportProgress(progress Progress) {
	if s.OnProgress != nil {
		s.OnProgress(progress)
	}
}
