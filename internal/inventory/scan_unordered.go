package inventory

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/s3/s3client"
)

// ErrUnordered is the failure of a scan that has delivered keys before it met an earlier one.
var ErrUnordered = errors.New(`it is out of order; S3 lists keys by their bytes, but a store on a file system may list "a/b" before "a.txt"`)

const (
	sortedRunLength = 1000
	// An entry's value in the table has its size, its time and its ETag.
	timeOffset, etagOffset = 8, 16
)

// listAndSort is listRange for a store with another order. No key can mark a position in that, so only tokens continue the listing.
func (s *Source) listAndSort(ctx context.Context, _ int, keys KeyRange, deliver func(entrySequence)) error {
	var table sorted.Table
	defer table.Close()
	surplusCount, err := s.listIntoTable(ctx, &table)
	if err == nil {
		err = sorted.Visit(table.Iterate(), func(_, _ []byte) error {
			surplusCount--
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("list %s: %w", s.Location, err)
	} else if surplusCount > 0 { // Its tokens are unreliable, so it may have skipped keys too.
		return fmt.Errorf("list %s: the store returned keys out of order, and repeated %d of them", s.Location, surplusCount)
	}
	var entries []*Entry
	err = sorted.Visit(table.Iterate(), func(key, value []byte) error {
		if string(key) > keys.StartAfter {
			size, modifiedMillis := binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[timeOffset:])
			entries = append(entries, &Entry{bytes.Clone(key), bytes.Clone(value[etagOffset:]), int64(size), int64(modifiedMillis)})
		}
		if len(entries) == sortedRunLength {
			deliver(slices.Values(entries))
			entries = nil
		}
		return context.Cause(ctx)
	})
	if err == nil && len(entries) > 0 {
		deliver(slices.Values(entries))
	}
	return err
}

func (s *Source) listIntoTable(ctx context.Context, table *sorted.Table) (entryCount int, _ error) {
	request := s3client.ListRequest{Bucket: s.Bucket, Prefix: s.Prefix, EncodeURL: true, Gzip: s.Gzip}
	for endpointIndex := 0; ; {
		page, last := s.fetchPage(ctx, endpointIndex, request)
		if last.Err != nil {
			return 0, last.Err
		}
		for _, object := range page.Objects {
			entry, err := parseEntry(object, []byte(s.Prefix))
			if err != nil {
				return 0, err
			}
			value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(entry.Size)), uint64(entry.ModifiedMillis))
			if err := table.Put(entry.Key, append(value, entry.ETag...)); err != nil {
				return 0, err
			}
		}
		if entryCount += len(page.Objects); !page.IsTruncated {
			return entryCount, nil
		} else if page.NextContinuationToken == request.ContinuationToken {
			return 0, errors.New("the store returned keys out of order, and repeated a continuation token")
		}
		endpointIndex, request.ContinuationToken = last.EndpointIndex, page.NextContinuationToken
		page.Release()
	}
}
