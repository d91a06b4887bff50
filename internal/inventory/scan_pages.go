package inventory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"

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

// KeyRange is the keys above StartAfter, up to and including LastKey. An empty bound is no bound.
type KeyRange struct {
	StartAfter string
	LastKey    string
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

// getScanRanges returns ranges that each span joinedCount split points. A store without split points is one range.
func (s *Source) getScanRanges(ctx context.Context, joinedCount int) (joined []KeyRange, _ error) {
	ranges, err := s.GetRanges(ctx, scanRangeCount)
	if s3client.GetStatusCode(err) == http.StatusBadRequest { // Some stores answer an unknown subresource so.
		return make([]KeyRange, 1), nil
	}
	if err != nil || len(ranges) == scanRangeCount { // The store has left points out, so the ranges are already larger.
		return ranges, err
	}
	for chunk := range slices.Chunk(ranges, joinedCount) {
		joined = append(joined, KeyRange{chunk[0].StartAfter, chunk[len(chunk)-1].LastKey})
	}
	return joined, nil
}

// scanPages lists key ranges by ListObjectsV2.
func scanPages[Value any](ctx context.Context, source *Source, startAfter string, convert runConverter[Value], consume func(convertedRun[Value]) error) error {
	ranges, err := source.getScanRanges(ctx, joinedRangeCount)
	if err != nil {
		return err
	}
	ranges = slices.DeleteFunc(ranges, func(keys KeyRange) bool { return keys.LastKey != "" && keys.LastKey <= startAfter })
	ranges[0].StartAfter = startAfter
	isWhole, hasDelivered := len(ranges) == 1 && ranges[0].LastKey == "", false
	scanWith := func(listRange func(context.Context, int, KeyRange, func(entrySequence)) error) error {
		return scanRanges(ctx, source, ranges, source.Concurrency, func(ctx context.Context, rangeIndex int, keys KeyRange, deliver func(convertedRun[Value])) error {
			return listRange(ctx, rangeIndex, keys, func(entries entrySequence) {
				if deliver(convert(entries)); isWhole {
					hasDelivered = true
				}
			})
		}, consume)
	}
	if !isWhole || !source.SortsPages {
		if err := scanWith(source.listRange); !isWhole || hasDelivered || !errors.Is(err, ErrUnordered) {
			return err
		}
	}
	return scanWith(source.listAndSort)
}

// rangeLister calls deliver with the pages of one range, in order.
type rangeLister[Value any] func(ctx context.Context, rangeIndex int, keys KeyRange, deliver func(convertedRun[Value])) error

// scanRanges lists up to concurrency ranges at once, and passes their pages to consume in key order.
func scanRanges[Value any](ctx context.Context, source *Source, ranges []KeyRange, concurrency int, listRange rangeLister[Value], consume func(convertedRun[Value]) error) error {
	group, ctx := errgroup.WithContext(ctx)
	// A range's channel is closed only after its last page, so a failed range never looks finished.
	channels := make([]chan convertedRun[Value], len(ranges))
	startRange := func(index int) {
		pages := make(chan convertedRun[Value], bufferedPageCount)
		channels[index] = pages
		group.Go(func() error {
			err := listRange(ctx, index, ranges[index], func(page convertedRun[Value]) {
				select {
				case pages <- page:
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
		progress, startedCount, finishedCount := Progress{}, 0, 0
		for finishedCount < len(ranges) {
			for ; startedCount < min(finishedCount+concurrency, len(ranges)); startedCount++ {
				startRange(startedCount)
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case page, isOpen := <-channels[finishedCount]:
				if !isOpen {
					channels[finishedCount] = nil
					finishedCount++
				} else if err := consume(page); err != nil {
					return err
				}
				progress.ObjectCount += page.listedCount
			}
			source.reportProgress(progress)
		}
		return nil
	})
	return group.Wait()
}

// listRange calls deliver with each non-empty page of the range.
func (s *Source) listRange(ctx context.Context, rangeIndex int, keys KeyRange, deliver func(entrySequence)) error {
	// request.StartAfter is always the last key received, so the range can continue without its token.
	request := s3client.ListRequest{Bucket: s.Bucket, Prefix: s.Prefix, StartAfter: keys.StartAfter, EncodeURL: true, Gzip: s.Gzip}
	for endpointIndex := rangeIndex; ; {
		page, last := s.fetchPage(ctx, endpointIndex, request)
		if request.ContinuationToken != "" && s3client.GetStatusCode(last.Err) == http.StatusBadRequest {
			request.ContinuationToken = "" // It expires if the output blocks for long.
			continue
		}
		var entries []*Entry
		if last.Err == nil {
			entries, last.Err = parseEntries(page.Objects, request)
		}
		if last.Err != nil {
			return fmt.Errorf("list %s after key %q: %w", s.Location, request.StartAfter, last.Err)
		}
		insideCount := sort.Search(len(page.Objects), func(index int) bool { return keys.LastKey != "" && string(page.Objects[index].Key) > keys.LastKey })
		if insideCount > 0 {
			request.StartAfter = string(page.Objects[insideCount-1].Key)
			deliver(slices.Values(entries[:insideCount]))
		}
		isFinished := !page.IsTruncated || insideCount < len(page.Objects) || (keys.LastKey != "" && request.StartAfter == keys.LastKey)
		endpointIndex, request.ContinuationToken = last.EndpointIndex, page.NextContinuationToken
		page.Release()
		if isFinished {
			return nil
		}
	}
}

func (s *Source) fetchPage(ctx context.Context, endpointIndex int, request s3client.ListRequest) (page *s3client.ListPage, last s3client.Attempt) {
	last = s.Endpoints.Send(ctx, endpointIndex, func(ctx context.Context, client *s3client.Client) (err error) {
		page, err = client.ListObjects(ctx, request)
		return err
	}, s3client.IsTransient, func(s3client.Attempt) {})
	return page, last
}

// parseEntries refuses a page that would make the manifest unordered or repeat a key.
func parseEntries(objects []s3client.ListEntry, request s3client.ListRequest) ([]*Entry, error) {
	previousKey, prefix := []byte(request.StartAfter), []byte(request.Prefix)
	entries := make([]*Entry, len(objects))
	for index, object := range objects {
		if bytes.Compare(object.Key, previousKey) <= 0 {
			return nil, fmt.Errorf("the store returned key %q after %q: %w", object.Key, previousKey, ErrUnordered)
		}
		entry, err := parseEntry(object, prefix)
		if err != nil {
			return nil, err
		}
		entries[index], previousKey = entry, object.Key
	}
	return entries, nil
}

func parseEntry(object s3client.ListEntry, prefix []byte) (*Entry, error) {
	if !bytes.HasPrefix(object.Key, prefix) {
		return nil, fmt.Errorf("the store returned key %q, which is outside the prefix", object.Key)
	}
	modified, err := object.ParseLastModified()
	if err != nil {
		return nil, fmt.Errorf("the store returned key %q with the invalid time %q", object.Key, object.LastModified)
	}
	return &Entry{object.Key, object.ETag, object.Size, modified.UnixMilli()}, nil
}
