package rebalance

import (
	"slices"

	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// unstoredRecords has the records whose shard files the target has received, and that StoreWrites has yet to store.
type unstoredRecords map[record.Key]*record.Record

// linkTwinFiles reports whether it has given write the files that the target has for another record of the same version.
func (p *copyPass) linkTwinFiles(write *disk.CopiedWrite, unstored unstoredRecords) bool {
	if write.IsPrepare {
		return false
	}
	for _, key := range record.ListTwinKeys(write.Key, &write.Record.Summary) {
		twin := unstored[key]
		if twin == nil {
			stored, _, err := p.target.ListRecords(key, record.Successor(key))
			if err != nil || len(stored) == 0 {
				continue
			}
			twin = &stored[0].Record
		}
		twinID := twin.Version.WriteID
		if twin.Kind == record.KindObject && twin.Summary == write.Record.Summary &&
			p.options.Objects.VerifyTwinFiles(p.id, &write.Record, &write.Payload, twinID, p.target.ReadSegment) == nil {
			return !slices.ContainsFunc(write.Segments, func(segment diskapi.Segment) bool {
				return !p.target.LinkTwinSegment(twinID, diskapi.SegmentID{WriteID: write.Record.Version.WriteID, Index: segment.Index})
			})
		}
	}
	return false
}
