package disk

import (
	"slices"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/rangedigest"
	"shardwalk/internal/record"
)

// followingRanges is what the digests say about a request with FindsDeletedSpan, after the range that contains its start.
type followingRanges struct {
	// The keys are within the request's bounds. start is that of the request if the disk has no digests.
	start, digestEnd, deletedEnd record.Key
	// sum covers the tombstones before digestEnd.
	sum   rangedigest.Sum
	level rangedigest.Level
	// view is the one that the digests belong to.
	view *view
}

// findDeletedSpan answers a ScanRequest with FindsDeletedSpan. A disk without digests knows of no such span.
//
// The range that contains the request's start is read from the index, and the others from the digests. A purge merges
// ranges, so that one can span a whole deleted prefix, and its digest then also covers the live records around it.
func (d *Disk) findDeletedSpan(request *diskapi.ScanRequest) (diskapi.ScanResult, error) {
	return d.prependFirstRange(request, d.readFollowingRanges(request))
}

func (d *Disk) readFollowingRanges(request *diskapi.ScanRequest) followingRanges {
	following := followingRanges{start: request.Start, digestEnd: request.End, deletedEnd: request.End, view: d.view.Load()}
	d.withRanges(request, func(ranges *rangedigest.Table, query rangedigest.Query, current *view) {
		following.start, following.level, following.view = min(ranges.FindFirstEnd(query), request.End), ranges.GetLevel(), current
		if query.Start = following.start; query.Start < request.End {
			span := ranges.FindDeletedSpan(query, current.state.Floor)
			following.sum, following.digestEnd, following.deletedEnd = span.Sum, min(span.End, request.End), min(ranges.FindDeletedEnd(query), request.End)
		}
	})
	return following
}

// prependFirstRange reads the index before following.start. Batches may have been committed since following was read.
func (d *Disk) prependFirstRange(request *diskapi.ScanRequest, following followingRanges) (diskapi.ScanResult, error) {
	result := diskapi.ScanResult{
		State: following.view.getState(request.Start), Cursor: following.view.getCursor(),
		Next: request.Start, DeletedEnd: request.Start, DigestLevel: int8(following.level),
	}
	if err := d.containError(following.view.checkVoting()); err != nil || following.start == request.Start {
		return result, err
	}
	err := d.readIndex(newRecordBounds(request.Start, following.start), func(index reader) error {
		// Both parts of the answer must come from the boot that it reports.
		if !index.view.isVoting || !slices.Equal(index.view.state.KnownBoots, following.view.state.KnownBoots) {
			return nil
		}
		sum, end := d.sumTombstones(index, request.Start, following.start)
		if result.Next, result.DeletedEnd = end, end; end == following.start {
			sum, result.Next, result.DeletedEnd = sum.Add(following.sum), following.digestEnd, following.deletedEnd
		}
		result.State, result.RangeDigest = index.view.getState(request.Start), sum.Encode()
		// Each part has the contested keys of its own view: a live record may since have replaced an excluded tombstone.
		contestedKeys := append(d.getContestedKeys(index.view, request.Start, following.start), d.getContestedKeys(following.view, following.start, request.End)...)
		result.ContestedKeys = contestedKeys[:min(len(contestedKeys), 1)]
		return nil
	})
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
