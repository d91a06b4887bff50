package object

import (
	"context"
	"errors"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// The twins of a version share their shard files on the disks that wrote them. A rebuild or a move that wrote the files
// of each would need twice the space, so it links those of the first, once they have passed the checksums of the second.

// VerifyTwinFiles is VerifyCopy with the shard files of the write twin in place of those of stored.
func (s *Store) VerifyTwinFiles(disk layout.DiskID, stored *record.Record, copied *diskapi.Payload, twin record.WriteID,
	readSegment func(*diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error),
) error {
	return s.VerifyCopy(disk, stored, copied, func(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
		request.Segment.WriteID = twin
		return readSegment(request)
	})
}

// linkTwinFiles reports whether it has rebuilt the payload on the disk at index from the files of its twin there.
func (p *payload) linkTwinFiles(ctx context.Context, index layout.DiskIndex, startStep StepStarter) bool {
	disk, writeID := p.getDisk(index), p.stored.Version.WriteID
	transport, node := p.store.client.Transport, p.store.layout.GetNode(disk)
	keys := slices.Sorted(slices.Values(record.ListTwinKeys(p.key, &p.stored.Summary)))
	found, err := diskapi.Lookup.Call(ctx, transport, node, &diskapi.LookupRequest{Disk: disk, Keys: slices.Compact(keys)})
	if err != nil {
		return false
	}
	var twin record.WriteID
	for reader := record.NewRunReader(found.Run); reader.Next(); {
		if reader.Record.Kind == record.KindObject && reader.Record.Summary == p.stored.Summary {
			twin = reader.Record.Version.WriteID
		}
	}
	if twin == (record.WriteID{}) {
		return false
	}
	files := p.store.listFiles(writeID, locateSegments(p.set, twin, p.header.segments))
	for _, file := range files {
		// The disk would take an existing file for the link, although it may be damaged. It is overwritten instead, which needs no space.
		request := &diskapi.ReadSegmentRequest{Disk: disk, Segment: diskapi.SegmentID{WriteID: writeID, Index: file.Index}, Size: 1}
		if _, err := diskapi.ReadSegment.Call(ctx, transport, node, request); !errors.Is(err, diskapi.ErrNoPayload) {
			return false
		}
	}
	err = p.store.VerifyTwinFiles(disk, &p.stored, &diskapi.Payload{Header: p.header.encode(writeID)}, twin, func(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
		step, err := startStep(ctx, 0, 0)
		if err != nil {
			return nil, err
		}
		defer step.Finish()
		return diskapi.ReadSegment.Call(ctx, transport, node, request)
	})
	if err == nil {
		_, err = p.storeOnDisks(ctx, layout.DiskMask(0).With(index), files)
	}
	return err == nil
}
