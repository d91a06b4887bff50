package disk

import (
	"slices"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/rangedigest"
	"shardwalk/internal/record"
)

// findDeletedSpan answers a ScanRequest with FindsDeletedSpan. A disk without digests knows of no such span.
//
// The range that contains the request's start is read from the index, and the others from the digests. A purge merges
// ranges, so that one can span a whole deleted prefix, and its digest then also covers the live records around it.
func (d *Disk) findDeletedSpan(request *diskapi.ScanRequest) (diskapi.ScanResult, error) {
	firstEnd, current := request.Start, d.view.Load()
	var following rangedigest.Span
	result := diskapi.ScanResult{Next: request.Start, DeletedEnd: request.Start}
	followingEnd := request.End
	d.withRanges(request, func(ranges *rangedigest.Table, query rangedigest.Query, spanView *view) {
		firstEnd, result.DigestLevel, current = min(ranges.FindFirstEnd(query), request.End), int8(ranges.GetLevel()), spanView
		if following.End = firstEnd; firstEnd < request.End {
			query.Start = firstEnd
			following, followingEnd = ranges.FindDeletedSpan(query, spanView.state.Floor), ranges.FindDeletedEnd(query)
		}
	})
	result.State, result.Cursor = current.getState(request.Start), current.getCursor()
	if err := d.containError(current.checkVoting()); err != nil || firstEnd == request.Start {
		return result, err
	}
	err := d.readIndex(newRecordBounds(request.Start, firstEnd), func(index reader) error {
		// Both parts of the answer must come from the boot that it reports.
		if !index.view.isVoting || !slices.Equal(index.view.state.KnownBoots, current.state.KnownBoots) {
			return nil
		}
		sum, end := d.sumTombstones(index, request.Start, firstEnd)
		if result.Next, result.DeletedEnd = end, end; end == firstEnd {
			sum, result.Next, result.DeletedEnd = sum.Add(following.Sum), min(following.End, request.End), min(followingEnd, request.End)
		}
		result.State, result.RangeDigest = index.view.getState(request.Start), sum.Encode()
		current = index.view
		return nil
	})
	contestedKeys := d.getContestedKeys(current, request.Start, request.End)
	result.ContestedKeys = contestedKeys[:min(len(contestedKeys), 1)]
	return result, err
}

// sumTombstones reads index, whose bounds are [start, end), up to the first live record or unsynced change. It returns
// the digest of the tombstones above the floor, and the key at which it stopped, or end.
func (d *Disk) sumTombstones(index reader, start, end record.Key) (sum rangedigest.Sum, next record.Key) {
	next, recordCount := end, 0
	for _, change := range index.view.unsyncedChanges {
		if start <= change.Key {
			next = min(next, change.Key)
		}
	}
	for valid := index.First(); valid && string(index.Key()[1:]) < string(next); valid = index.Next() {
		key, value := index.Key()[1:], index.Value()
		if recordCount++; record.GetEncodedKind(value) != record.KindTombstone {
			next = record.Key(key)
			break
		}
		if record.GetEncodedCounter(value) > index.view.state.Floor {
			sum = sum.Add(d.digests.seed.SumRecord(key, value))
		}
	}
	d.metrics.scannedRecords.Add(float64(recordCount))
	d.noteDeletionMarkers(index.Iterator, recordCount, start, next)
	return sum, next
}
