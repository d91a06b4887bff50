package heal

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// objectsEnd is above every object key. Disks keep range digests of object records only.
const objectsEnd = record.Key(rune(record.SpaceObject + 1))

// readPageByDigests returns the first page of [start, end), which has only object keys. The page has the same
// content as one from a scan of every disk (journal/decisions/growth/comparison-by-digests.md).
//
// A scanned disk computes its digest from the records that it has just read. A disk with an equal digest has the same
// records from start up to the lower of the two Next keys, so that run is its answer too. Its State is its own.
// Which disks are scanned first affects only the cost: each whose digest matches no run is scanned next.
func (r *pageReader) readPageByDigests(ctx context.Context, start, end record.Key) (*page, error) {
	scannedFirst := r.reference | r.representatives&r.disks
	request := diskapi.ScanRequest{Start: start, End: end, ComparesDigests: true, DigestLevel: r.digestLevel}
	compared, err := r.scanDisks(ctx, r.disks, r.disks&^scannedFirst, r.required, request)
	if err != nil {
		return nil, err
	}
	runs, holders := map[string][]byte{}, map[string]layout.DiskMask{}
	var longest layout.DiskMask
	longestSize := -1
	for index := range compared.disks.All() {
		result := compared.byDisk[index]
		r.digestLevel = max(r.digestLevel, result.DigestLevel)
		if digest := cmp.Or(result.Digest, result.RangeDigest); digest != "" {
			holders[digest] = holders[digest].With(index)
		}
		if result.Digest == "" {
			if runs[result.RangeDigest] = result.Run; len(result.Run) > longestSize {
				longest, longestSize = newMask(index), len(result.Run)
			}
		}
	}
	r.selectRepresentatives(maps.Values(holders))
	resolved := &page{end: end, runCount: compared.runCount}
	for index := range compared.disks.All() {
		result := compared.byDisk[index]
		if run, isMatched := runs[result.Digest]; result.Digest == "" {
			resolved.addResult(index, result)
		} else if isMatched && result.IsFromMemory {
			result.Run = run
			resolved.addResult(index, result)
		}
	}
	// A scan may have been late only in comparison with the digests, which come from memory.
	unresolved := (compared.disks | scannedFirst) &^ resolved.disks
	if unresolved == 0 {
		return resolved, nil
	}
	// The longest run is scanned again, because the call needs the latency of one scan to tell which disks are slow.
	required := max(r.required-(resolved.disks&^longest).Count(), 1)
	scanned, err := r.scanDisks(ctx, unresolved|longest, 0, required, diskapi.ScanRequest{Start: start, End: resolved.end})
	if err != nil {
		return nil, err
	}
	for index := range scanned.disks.All() {
		resolved.addResult(index, scanned.byDisk[index])
	}
	resolved.runCount += scanned.runCount
	return resolved, nil
}

// selectRepresentatives selects one of each group of equal disks, except that of the reference. Disks that differ in one page
// usually differ in the next, as a blank reference does in all. A group's disks take turns, so that each does a part of the scans.
func (r *pageReader) selectRepresentatives(groups iter.Seq[layout.DiskMask]) {
	r.representatives = 0
	r.comparedPageCount++
	for disks := range groups {
		if disks&r.reference == 0 {
			r.representatives = r.representatives.With(slices.Collect(disks.All())[r.comparedPageCount%disks.Count()])
		}
	}
}
