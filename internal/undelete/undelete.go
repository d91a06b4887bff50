// Package undelete restores the objects that were deleted from a versioned bucket during an interval. It only adds
// versions, so it needs no permission to remove any, and running it again is safe.
package undelete

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/inventory"
	"shardwalk/internal/s3/s3client"
)

// Options configure Run.
type Options struct {
	// Since and Until bound the times of the delete markers. Listings round those down to a second, so the interval
	// includes the whole second of each bound. A zero Until is no bound.
	Since, Until time.Time
	// Overwrites also restores a key that has an object again.
	Overwrites bool
	IsDryRun   bool
	// Concurrency is the number of keys that are restored at once.
	Concurrency int
	// Report receives the result of each key that has a marker in the interval, one call at a time.
	Report func(Result)
}

// Outcome is what happened to a key.
type Outcome string

// The outcomes.
const (
	// Restored means, in a dry run, that the key would be copied.
	Restored Outcome = "restored"
	// Exists means that the key has an object, which is kept.
	Exists Outcome = "exists"
	// NoVersion means that no version precedes the marker, or that the key had been deleted before the interval.
	NoVersion Outcome = "no-version"
	Failed    Outcome = "failed"
)

// Result describes one key. VersionID names the source of the copy, if there is one, and Err is the cause of Failed.
type Result struct {
	Key, VersionID string
	Outcome        Outcome
	Err            error
}

// Run restores the keys of source, whose filter must have only patterns. It continues after a failed key. It returns an
// error if any key has failed, or if the bucket was not versioned throughout the interval.
func Run(ctx context.Context, source *inventory.Source, options Options) (map[Outcome]int, error) {
	var versioning s3client.Versioning
	if err := source.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) (err error) {
		versioning, err = client.GetVersioning(ctx, source.Bucket)
		return err
	}); err != nil {
		return nil, fmt.Errorf("get the versioning of bucket %q: %w", source.Bucket, err)
	}
	if !versioning.IsEnabled {
		// With suspended versioning, each copy would replace the key's version "null".
		return nil, fmt.Errorf("versioning is not enabled on bucket %q, so a delete may have left no version, and a copy can destroy one; nothing is restored", source.Bucket)
	}
	r := &run{options: options, copier: copier{endpoints: source.Endpoints, bucket: source.Bucket, overwrites: options.Overwrites}, counts: map[Outcome]int{}}
	r.copies.SetLimit(options.Concurrency)
	err := inventory.ScanVersions(ctx, source, func(versions []s3client.Version) error {
		for _, version := range versions {
			r.addVersion(ctx, version)
		}
		return ctx.Err()
	})
	if err == nil {
		r.finishKey()
	}
	_ = r.copies.Wait() // Each copy reports its own failure.
	if err = cmp.Or(err, ctx.Err()); err == nil && r.counts[Failed] > 0 {
		err = fmt.Errorf("%d keys were not restored", r.counts[Failed])
	}
	return r.counts, errors.Join(err, checkCoverage(source.Bucket, versioning, options.Since))
}

// checkCoverage fails unless every delete from since on has left a marker.
func checkCoverage(bucket string, versioning s3client.Versioning, since time.Time) error {
	switch {
	case versioning.EnabledTime.IsZero():
		return fmt.Errorf("the store does not report since when bucket %q is versioned, so some deletes may have left no version", bucket)
	case versioning.EnabledTime.After(since):
		return fmt.Errorf("bucket %q is versioned only since %s, so the deletes from %s until then cannot be undone",
			bucket, versioning.EnabledTime.UTC().Format(time.RFC3339Nano), since.UTC().Format(time.RFC3339))
	}
	return nil
}

// keyState is what the listing has shown of one key so far, newest first.
type keyState struct {
	key string
	// hasObject is set if the newest version is no marker, and hasMarker once a marker was in the interval.
	hasObject, hasMarker, isDecided bool
	// isBelowMarker is set if the last marker was in the interval. Only the one directly above a version has deleted it.
	isBelowMarker bool
}

type run struct {
	options Options
	copier  copier
	copies  errgroup.Group
	current keyState

	mutex  sync.Mutex // guards counts and the calls of Options.Report
	counts map[Outcome]int
}

func (r *run) addVersion(ctx context.Context, version s3client.Version) {
	if version.Key != r.current.key {
		r.finishKey()
		r.current = keyState{key: version.Key, hasObject: version.IsLatest && !version.IsDeleteMarker}
	}
	switch state := &r.current; {
	case version.IsDeleteMarker:
		state.isBelowMarker = r.isInInterval(version.LastModified)
		state.hasMarker = state.hasMarker || state.isBelowMarker
	case state.isBelowMarker && !state.isDecided:
		state.isDecided = true
		r.startCopy(ctx, version, state.hasObject)
	}
}

func (r *run) isInInterval(markerTime time.Time) bool {
	return markerTime.Unix() >= r.options.Since.Unix() && (r.options.Until.IsZero() || markerTime.Unix() <= r.options.Until.Unix())
}

func (r *run) finishKey() {
	if r.current.hasMarker && !r.current.isDecided {
		r.reportResult(Result{Key: r.current.key, Outcome: NoVersion})
	}
}

func (r *run) startCopy(ctx context.Context, version s3client.Version, hasObject bool) {
	result := Result{Key: version.Key, VersionID: version.ID, Outcome: Restored}
	if hasObject && !r.options.Overwrites {
		result.Outcome = Exists
	}
	if result.Outcome == Exists || r.options.IsDryRun {
		r.reportResult(result)
		return
	}
	r.copies.Go(func() error {
		switch err := r.copier.copyVersion(ctx, version); {
		case errors.Is(err, errObjectExists):
			result.Outcome = Exists
		case err != nil && ctx.Err() != nil: // The run is interrupted, and the copy may have succeeded.
			return nil
		case err != nil:
			result.Outcome, result.Err = Failed, err
		}
		r.reportResult(result)
		return nil
	})
}

func (r *run) reportResult(result Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[result.Outcome]++
	r.options.Report(result)
}
