package heal

import (
	"context"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// objectsEnd is above every object key. Disks keep range digests of object records only.
const objectsEnd = record.Key(rune(record.SpaceObject + 1))

// readPageByDigests returns the first page of [start, end), which has only object keys. The page has the same
// content as one from a scan of every disk (journal/decisions/growth/comparison-by-digests.md).
//
// The reference computes its digest from the records that it has just read. A disk with an equal digest has the same
// records from start up to the lower of the two Next keys, so the reference's run is its answer too. Its State is its own.
func (r *pageReader) readPageByDigests(ctx context.Context, start, end record.Key) (*page, error) {
	compared, err := r.scanDisks(ctx, r.disks, r.required, diskapi.ScanRequest{Start: start, End: end, ComparesDigests: true, DigestLevel: r.digestLevel})
	if err != nil {
		return nil, err
	}
	var reference *diskapi.ScanResult
	for index := range r.reference.All() {
		reference = compared.byDisk[index]
	}
	resolved := &page{end: end}
	for index := range compared.disks.All() {
		result := compared.byDisk[index]
		r.digestLevel = max(r.digestLevel, result.DigestLevel)
		switch {
		case result.Digest == "":
			resolved.addResult(index, result)
		case result.IsFromMemory && result.Digest == reference.RangeDigest:
			result.Run = reference.Run
			resolved.addResult(index, result)
		}
	}
	differing := compared.disks &^ resolved.disks
	if differing == 0 {
		return resolved, nil
	}
	// The reference is scanned again, because the call needs the latency of one scan to tell which disks are slow.
	required := max(r.required-(resolved.disks&^r.reference).Count(), 1)
	scanned, err := r.scanDisks(ctx, differing|r.reference, required, diskapi.ScanRequest{Start: start, End: resolved.end})
	if err != nil {
		return nil, err
	}
	for index := range scanned.disks.All() {
		resolved.addResult(index, scanned.byDisk[index])
	}
	return resolved, nil
}
