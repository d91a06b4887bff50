// Package inventory lists a bucket by key ranges in parallel and delivers the
// result in key order, as a manifest file or as usage totals.
//
// The ranges partition the keys and each is an ordinary listing that begins
// after the scan does, so the whole has the guarantees of one pass (G2 to G4).
// Split points affect only speed: a store without them is listed as one range.
package inventory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3/s3client"
)

const (
	// scanRangeCount asks for every split point of up to 100 million keys, about 1,000 keys apart.
	scanRangeCount = 100_000
	// joinedRangeCount of those make one range: enough pages to amortize the fresh
	// walk of the first and the overshoot of the last, and few enough to fit the buffer.
	joinedRangeCount = 16
	// bufferedPageCount bounds the pages that a range holds until its turn.
	// Memory is at most Concurrency times this many converted pages.
	bufferedPageCount = 32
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

// KeyRange is the keys above StartAfter, up to and including LastKey. An empty bound is no bound.
type KeyRange struct {
	StartAfter string `json:"start_after"`
	LastKey    string `json:"last_key"`
}

// Source is the keys under a location of one store.
type Source struct {
	Location
	Endpoints *s3client.EndpointGroup
	// Concurrency is the number of ranges that are listed or buffered at once.
	Concurrency int
	// Gzip accepts compressed pages. It is off because it costs CPU at both ends. Turn it on
	// if the network limits the client (journal/full-rig.md).
	Gzip bool
	// OnProgress, if set, is called after each range and page, from one goroutine.
	OnProgress func(Progress)
}

// Progress says how much of a scan has been delivered.
type Progress struct {
	FinishedRangeCount, RangeCount, ObjectCount int
}

// GetRanges returns at most rangeCount ranges of similar size that partition
// the source's keys. A store without split points gives one range.
func (s *Source) GetRanges(ctx context.Context, rangeCount int) ([]KeyRange, error) {
	var points []string
	err := s.Endpoints.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) (err error) {
		points, err = client.GetSplitPoints(ctx, s.Bucket, s.Prefix, rangeCount)
		if errors.Is(err, s3client.ErrNoSplitPoints) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("get the split points of %s: %w", s.Location, err)
	}
	ranges := make([]KeyRange, len(points)+1)
	for index, point := range points {
		ranges[index].LastKey, ranges[index+1].StartAfter = point, point
	}
	return ranges, nil
}

func joinRanges(ranges []KeyRange) (joined []KeyRange) {
	if len(ranges) == scanRangeCount { // The store has left points out, so the ranges are already larger.
		return ranges
	}
	for chunk := range slices.Chunk(ranges, joinedRangeCount) {
		joined = append(joined, KeyRange{chunk[0].StartAfter, chunk[len(chunk)-1].LastKey})
	}
	return joined
}

// convertedPage is a non-empty run of consecutive keys, in the form that the scan's consumer needs.
type convertedPage[Value any] struct {
	value       Value
	lastKey     string
	objectCount int
}

// scan passes every key above startAfter to convert, concurrently, and the
// results to consume, in key order. convert must not keep its argument.
func scan[Value any](ctx context.Context, source *Source, startAfter string, convert func([]s3client.ListEntry) Value, consume func(convertedPage[Value]) error) error {
	if source.Concurrency < 1 {
		return fmt.Errorf("concurrency %d must be at least 1", source.Concurrency)
	}
	ranges, err := source.GetRanges(ctx, scanRangeCount)
	if s3client.GetStatusCode(err) == http.StatusBadRequest { // Some stores answer an unknown subresource so.
		ranges = make([]KeyRange, 1)
	} else if err != nil {
		return err
	}
	ranges = slices.DeleteFunc(joinRanges(ranges), func(keys KeyRange) bool { return keys.LastKey != "" && keys.LastKey <= startAfter })
	ranges[0].StartAfter = startAfter

	group, ctx := errgroup.WithContext(ctx)
	// A range's channel is closed only after its last page, so a failed range never looks finished.
	channels := make([]chan convertedPage[Value], len(ranges))
	startRange := func(index int) {
		pages := make(chan convertedPage[Value], bufferedPageCount)
		channels[index] = pages
		group.Go(func() error {
			err := source.listRange(ctx, index, ranges[index], func(entries []s3client.ListEntry) {
				select {
				case pages <- convertedPage[Value]{convert(entries), string(entries[len(entries)-1].Key), len(entries)}:
				case <-ctx.Done():
				}
			})
			if err == nil && ctx.Err() == nil {
				close(pages)
			}
			return err
		})
	}
	group.Go(func() error {
		progress, startedCount := Progress{RangeCount: len(ranges)}, 0
		for progress.FinishedRangeCount < len(ranges) {
			for ; startedCount < min(progress.FinishedRangeCount+source.Concurrency, len(ranges)); startedCount++ {
				startRange(startedCount)
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case page, isOpen := <-channels[progress.FinishedRangeCount]:
				if !isOpen {
					channels[progress.FinishedRangeCount] = nil
					progress.FinishedRangeCount++
				} else if err := consume(page); err != nil {
					return err
				}
				progress.ObjectCount += page.objectCount
			}
			if source.OnProgress != nil {
				source.OnProgress(progress)
			}
		}
		return nil
	})
	return group.Wait()
}

// listRange calls deliver with each non-empty page of the range.
func (s *Source) listRange(ctx context.Context, rangeIndex int, keys KeyRange, deliver func([]s3client.ListEntry)) error {
	// request.StartAfter is always the last key received, so the range can continue without its token.
	request := s3client.ListRequest{Bucket: s.Bucket, Prefix: s.Prefix, StartAfter: keys.StartAfter, EncodeURL: true, Gzip: s.Gzip}
	for endpointIndex := rangeIndex; ; {
		var page *s3client.ListPage
		last := s.Endpoints.Send(ctx, endpointIndex, func(ctx context.Context, client *s3client.Client) (err error) {
			page, err = client.ListObjects(ctx, request)
			return err
		}, s3client.IsTransient, func(s3client.Attempt) {})
		if request.ContinuationToken != "" && s3client.GetStatusCode(last.Err) == http.StatusBadRequest {
			request.ContinuationToken = "" // It expires if the output blocks for long.
			continue
		}
		if last.Err == nil {
			last.Err = checkOrder(page.Objects, request)
		}
		if last.Err != nil {
			return fmt.Errorf("list %s after key %q: %w", s.Location, request.StartAfter, last.Err)
		}
		insideCount := sort.Search(len(page.Objects), func(index int) bool { return keys.LastKey != "" && string(page.Objects[index].Key) > keys.LastKey })
		if insideCount > 0 {
			request.StartAfter = string(page.Objects[insideCount-1].Key)
			deliver(page.Objects[:insideCount])
		}
		isFinished := !page.IsTruncated || insideCount < len(page.Objects) || (keys.LastKey != "" && request.StartAfter == keys.LastKey)
		endpointIndex, request.ContinuationToken = last.EndpointIndex, page.NextContinuationToken
		page.Release()
		if isFinished {
			return nil
		}
	}
}

// checkOrder refuses a page that would make the manifest unordered or repeat a key.
func checkOrder(entries []s3client.ListEntry, request s3client.ListRequest) error {
	previous, prefix := []byte(request.StartAfter), []byte(request.Prefix)
	for index := range entries {
		key := entries[index].Key
		if bytes.Compare(key, previous) <= 0 || !bytes.HasPrefix(key, prefix) {
			return fmt.Errorf("the store returned key %q after %q, out of order or outside the prefix", key, previous)
		}
		previous = key
	}
	return nil
}
