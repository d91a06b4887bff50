package walk

import (
	"context"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// A walk looks for a deleted span after scans of at least minSkipLimit records have found no object.
	minSkipLimit = 64
	// maxSkippedRecords bounds the time for which a disk adds up its digests to about a millisecond. Where the disks of
	// a set differ, the span is shortened by skipDivisor, as long as it exceeds one scan.
	maxSkippedRecords, skipDivisor = 1 << 22, 16
)

// skipDeleted returns a key, from request.Start to request.End, before which sets have no live record, and the highest
// fence that their disks reported. It reads only range digests, so a deleted prefix costs no scan (journal/decisions/listing/deleted-prefixes.md).
func (w *Walker) skipDeleted(ctx context.Context, sets []layout.SetIndex, request diskapi.ScanRequest) (next record.Key, bucketFence uint64, err error) {
	request.FindsDeletedSpan, next = true, request.End
	for request.Limit = maxSkippedRecords; len(sets) > 0; request.Limit /= skipDivisor {
		if request.Limit <= maxScanLimit {
			return request.Start, bucketFence, nil
		}
		scans, err := w.scanSets(ctx, sets, request)
		if err != nil {
			return "", 0, err
		}
		sets = nil
		for _, scan := range scans {
			span := w.mergeDeletedSpans(scan)
			if bucketFence = max(bucketFence, span.bucketFence); span.next <= request.Start {
				return request.Start, bucketFence, nil
			} else if span.isProved {
				next = min(next, span.next)
			} else {
				sets = append(sets, scan.set)
			}
		}
	}
	return next, bucketFence, nil
}

// deletedSpan is the merged answer of one set to a request with FindsDeletedSpan.
type deletedSpan struct {
	// No disk of the quorum has a live record before next.
	next        record.Key
	bucketFence uint64
	// isProved is set if no later read can return an object that this quorum's tombstones replace.
	isProved bool
}

// mergeDeletedSpans stands in for the write-backs of a merge. A stable object is on more than P of any Q disks. So if
// Q-P of them have the same tombstones, one of those replaces that object, and 2P+1 such disks make it stable.
func (w *Walker) mergeDeletedSpans(scan *setScan) (span deletedSpan) {
	quorumDisks, holders := scan.boots.GetCurrent(), map[string]layout.DiskMask{}
	for disk := range quorumDisks.All() {
		result := scan.results[disk]
		if len(holders) == 0 || result.Next < span.next {
			span.next = result.Next
		}
		matching := holders[result.RangeDigest].With(disk)
		holders[result.RangeDigest], span.bucketFence = matching, max(span.bucketFence, result.State.BucketFence)
		span.isProved = span.isProved || w.client.IsStable(matching) && matching.Count() >= w.layout.Quorum()-w.layout.Parity()
	}
	return span
}
