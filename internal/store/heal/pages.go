package heal

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

const (
	// pageSize is the number of records or changes that one call reads from a disk.
	pageSize = 2048
	// keyspaceEnd is above every key.
	keyspaceEnd record.Key = "\xff"
)

// page is what several disks hold for the same keys.
type page struct {
	replies[diskapi.ScanResult]
	// end is the first key that some disk's run may not cover.
	end record.Key
	// runCount is the number of runs that disks have read and sent for the page.
	runCount int
}

func (p *page) addResult(index layout.DiskIndex, result *diskapi.ScanResult) {
	p.disks, p.byDisk[index], p.end = p.disks.With(index), result, min(p.end, result.Next)
}

// forEachKey calls visit with the answers for each key that any disk has. The arguments are valid during the call.
func (p *page) forEachKey(visit func(key []byte, answers []record.Answer)) error {
	var merger record.Merger
	for index := range p.disks.All() {
		merger.AddRun(index, p.byDisk[index].State.Floor, p.byDisk[index].Run)
	}
	for merger.Next() && string(merger.Key) < string(p.end) {
		visit(merger.Key, merger.Answers)
	}
	return merger.Err()
}

// hasRecordUpTo reports whether any disk has a record in the page whose counter is at most maxCounter.
func (p *page) hasRecordUpTo(maxCounter uint64) bool {
	for index := range p.disks.All() {
		for reader := record.NewRunReader(p.byDisk[index].Run); reader.Next() && string(reader.Key) < string(p.end); {
			if reader.Record.Version.Counter <= maxCounter {
				return true
			}
		}
	}
	return false
}

// pageReader reads records from several disks of a set. A disk that misses one page is not asked again.
type pageReader struct {
	client setClient
	// disks, required and essential have the meaning that they have in setCall.
	disks     layout.DiskMask
	required  int
	essential layout.DiskMask
	// check rejects an answer by the disk's state and the id of its start.
	check func(index layout.DiskIndex, state *diskapi.State, bootID uint64) error
	// reference is empty, or one of disks, which is then essential. A scan reads the object records from that disk,
	// and from the others only where their range digests differ. digestLevel is the highest level that any has reported.
	reference   layout.DiskMask
	digestLevel int8
	// representatives are scanned together with the reference, for the disks that differed from it in the last page.
	representatives   layout.DiskMask
	comparedPageCount int
}

// newPinnedReader returns a reader that needs all of disks, in the starts that statuses show.
func (c setClient) newPinnedReader(statuses *replies[diskapi.Status], disks layout.DiskMask) *pageReader {
	return &pageReader{client: c, disks: disks, required: disks.Count(), check: func(index layout.DiskIndex, _ *diskapi.State, bootID uint64) error {
		if bootID != statuses.byDisk[index].Head.BootID {
			return diskapi.ErrBootChanged
		}
		return nil
	}}
}

func (r *pageReader) checkResult(index layout.DiskIndex, result *diskapi.ScanResult) error {
	if err := result.Failure.Err(); err != nil {
		return err
	}
	return r.check(index, &result.State, result.Cursor.BootID)
}

// scanFrom visits the keyspace from start, in ascending pages.
func (r *pageReader) scanFrom(ctx context.Context, start record.Key, visit func(*page) error) error {
	return r.scanRange(ctx, start, keyspaceEnd, visit)
}

// scanRange visits the keys in [start, end), in ascending pages.
func (r *pageReader) scanRange(ctx context.Context, start, end record.Key, visit func(*page) error) error {
	for start < end {
		scanned, err := r.readPage(ctx, start, end)
		if err != nil {
			return err
		}
		r.disks = scanned.disks
		if err := visit(scanned); err != nil {
			return err
		}
		start = scanned.end
	}
	return nil
}

// readPage returns the first page of [start, end).
func (r *pageReader) readPage(ctx context.Context, start, end record.Key) (*page, error) {
	if r.reference != 0 && start != "" && start.Space() == record.SpaceObject {
		return r.readPageByDigests(ctx, start, min(end, objectsEnd))
	}
	return r.scanDisks(ctx, r.disks, 0, r.required, diskapi.ScanRequest{Start: start, End: end})
}

// scanDisks sends template to disks, and returns the answers of at least required of them. It asks digestSenders for a digest.
func (r *pageReader) scanDisks(ctx context.Context, disks, digestSenders layout.DiskMask, required int, template diskapi.ScanRequest) (*page, error) {
	scans, err := setCall[diskapi.ScanRequest, diskapi.ScanReply]{
		operation: "scan", method: diskapi.Scan, disks: disks, required: required, essential: (r.essential | r.reference) & disks,
		build: func(id layout.DiskID) *diskapi.ScanRequest {
			request := template
			request.Disks, request.Limit, request.AllowsNonVoting = []layout.DiskID{id}, pageSize, true
			if digestSenders.Has(id.Index) {
				request.SendsDigest = []bool{true}
			}
			return &request
		},
		check: func(index layout.DiskIndex, reply *diskapi.ScanReply) error {
			if len(reply.Results) != 1 {
				return fmt.Errorf("scan reply has resultCount=%d, expected 1", len(reply.Results))
			}
			return r.checkResult(index, &reply.Results[0])
		},
	}.run(ctx, r.client)
	if err != nil {
		return nil, err
	}
	scanned := &page{end: template.End}
	for index := range scans.disks.All() {
		result := &scans.byDisk[index].Results[0]
		if scanned.addResult(index, result); result.Digest == "" {
			scanned.runCount++
		}
	}
	return scanned, nil
}

// keySet is a set of keys.
type keySet map[record.Key]struct{}

// lookUpKeys visits keys, in ascending pages.
func (r *pageReader) lookUpKeys(ctx context.Context, keys keySet, visit func(*page) error) error {
	return r.lookUpSortedKeys(ctx, slices.Sorted(maps.Keys(keys)), visit)
}

func (r *pageReader) lookUpSortedKeys(ctx context.Context, remaining []record.Key, visit func(*page) error) error {
	for len(remaining) > 0 {
		chunk := remaining[:min(len(remaining), pageSize)]
		lookups, err := setCall[diskapi.LookupRequest, diskapi.ScanResult]{
			operation: "lookup", method: diskapi.Lookup, disks: r.disks, required: r.required, essential: r.essential, check: r.checkResult,
			build: func(id layout.DiskID) *diskapi.LookupRequest { return &diskapi.LookupRequest{Disk: id, Keys: chunk} },
		}.run(ctx, r.client)
		if err != nil {
			return err
		}
		r.disks = lookups.disks
		found := &page{replies: *lookups, end: keyspaceEnd}
		for index := range lookups.disks.All() {
			found.end = min(found.end, lookups.byDisk[index].Next)
		}
		if err := visit(found); err != nil {
			return err
		}
		visitedCount, _ := slices.BinarySearch(chunk, found.end)
		remaining = remaining[visitedCount:]
	}
	return nil
}

// readChanges reads up to about limit changes after cursors from at least required of disks.
// check sees failed results too.
func (c setClient) readChanges(ctx context.Context, disks layout.DiskMask, required int, cursors []diskapi.Cursor, limit int,
	check func(layout.DiskIndex, *diskapi.ChangesResult) error,
) (*replies[diskapi.ChangesResult], error) {
	changes, err := setCall[diskapi.ChangesRequest, diskapi.ChangesReply]{
		operation: "read changes", method: diskapi.Changes, disks: disks, required: required,
		build: func(id layout.DiskID) *diskapi.ChangesRequest {
			return &diskapi.ChangesRequest{Cursors: []diskapi.DiskCursor{{Disk: id, Cursor: cursors[id.Index]}}, Limit: limit}
		},
		check: func(index layout.DiskIndex, reply *diskapi.ChangesReply) error {
			if len(reply.Results) != 1 {
				return fmt.Errorf("changes reply has resultCount=%d, expected 1", len(reply.Results))
			}
			return check(index, &reply.Results[0])
		},
	}.run(ctx, c)
	if err != nil {
		return nil, err
	}
	results := &replies[diskapi.ChangesResult]{disks: changes.disks}
	for index := range changes.disks.All() {
		results.byDisk[index] = &changes.byDisk[index].Results[0]
	}
	return results, nil
}

// findRecord returns the record that the disk at index holds, or nil.
func findRecord(answers []record.Answer, index layout.DiskIndex) *record.Record {
	for _, answer := range answers {
		if answer.Disks.Has(index) {
			return answer.Record
		}
	}
	return nil
}

// listObjects returns the page's winners that have a payload.
func (p *page) listObjects() ([]diskapi.Change, error) {
	var objects []diskapi.Change
	err := p.forEachKey(func(key []byte, answers []record.Answer) {
		if winner, _ := record.Resolve(answers); winner != nil && winner.Kind == record.KindObject {
			objects = append(objects, diskapi.Change{Key: record.Key(key), Record: *winner})
		}
	})
	return objects, err
}
