package rebalance

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// segmentChunkSize is the size of one read of a shard file.
const segmentChunkSize = 1 << 20

// throttleFunc waits until byteCount more bytes may be copied. A nil one never waits.
type throttleFunc func(byteCount int) error

func (t throttleFunc) wait(byteCount int) error {
	if t == nil {
		return nil
	}
	return t(byteCount)
}

// copyWrites stores writes on the target, with the payloads that the source has for them.
func (p *copyPass) copyWrites(ctx context.Context, writes []disk.CopiedWrite, throttle throttleFunc) error {
	return p.fetchPayloads(ctx, writes, func(fetched []disk.CopiedWrite) error { return p.storeWrites(ctx, fetched, throttle) })
}

// fetchPayloads calls store with consecutive parts of writes, in which it has filled in the payloads.
func (p *copyPass) fetchPayloads(ctx context.Context, writes []disk.CopiedWrite, store func([]disk.CopiedWrite) error) error {
	for len(writes) > 0 {
		p.waitWhilePaused(ctx)
		count := min(len(writes), recordsPerPage)
		request := &diskapi.ExportPayloadsRequest{Header: p.header}
		var objectIndexes []int
		for index := range count {
			if stored := &writes[index].Record; stored.Kind == record.KindObject {
				objectIndexes, request.WriteIDs = append(objectIndexes, index), append(request.WriteIDs, stored.Version.WriteID)
			}
		}
		if len(objectIndexes) > 0 {
			reply, err := diskapi.ExportPayloads.Call(ctx, p.transport, p.source, request)
			if err != nil {
				return err
			} else if len(reply.Payloads) == 0 || len(reply.Payloads) > len(objectIndexes) {
				return fmt.Errorf("the source sent %d payloads for %d writes", len(reply.Payloads), len(objectIndexes))
			}
			for position, payload := range reply.Payloads {
				writes[objectIndexes[position]].ExportedPayload = payload
			}
			if len(reply.Payloads) < len(objectIndexes) {
				count = objectIndexes[len(reply.Payloads)]
			}
		}
		if err := store(writes[:count]); err != nil {
			return err
		}
		clear(writes[:count])
		writes = writes[count:]
	}
	return nil
}

// storeWrites copies the shard files of writes, verifies their checksums, and syncs them.
func (p *copyPass) storeWrites(ctx context.Context, writes []disk.CopiedWrite, throttle throttleFunc) error {
	byteCount, cost, unstored := 0, 0, unstoredRecords{}
	for index := range writes {
		write := &writes[index]
		size := len(write.Key) + write.Record.Msgsize() + len(write.Payload.Header) + len(write.Payload.Shard)
		byteCount, cost = byteCount+size, cost+max(size, minRecordCost)
		if len(write.Payload.Header) == 0 {
			continue
		}
		needsVerification, err := p.copySegments(ctx, write, unstored, throttle)
		if err != nil {
			return err
		} else if len(write.Segments) > 0 && !write.IsPrepare {
			unstored[write.Key] = &write.Record
		}
		// A prepare has no record that gives its size. Reads and scrubs verify it once it has committed.
		if !needsVerification || write.IsPrepare || write.IsIncomplete {
			continue
		}
		if damage := p.options.Objects.VerifyCopy(p.id, &write.Record, &write.Payload, p.target.ReadSegment); damage != nil {
			// The rest of the payload is kept. The source rebuilds it, or else the child does after the switch.
			write.IsIncomplete = true
			p.options.Heal.ReportDamage(p.header.Disk, write.Key, write.Record)
		}
	}
	p.copiedBytes.Add(float64(byteCount))
	p.copiedCost += cost
	return errors.Join(p.target.StoreWrites(ctx, writes), throttle.wait(cost))
}

// copySegments brings the shard files of write to the target. needsVerification is false if it has files, and none had to be transferred.
func (p *copyPass) copySegments(ctx context.Context, write *disk.CopiedWrite, unstored unstoredRecords, throttle throttleFunc) (needsVerification bool, err error) {
	if len(write.Segments) == 0 {
		return true, nil
	}
	// The files may have been copied as a prepare.
	if isHeld, err := p.target.HasShardFiles(write.Record.Version.WriteID); isHeld || err != nil {
		return false, err
	}
	for position, segment := range write.Segments {
		file := diskapi.SegmentID{WriteID: write.Record.Version.WriteID, Index: segment.Index}
		if p.source == p.options.Node && p.target.LinkSegment(p.options.Disks, p.header.Disk, file) {
			continue
		} else if position == 0 && p.linkTwinFiles(write, unstored) {
			return false, nil
		}
		needsVerification = true
		if err := p.transferSegment(ctx, file, segment.Size, throttle); errors.Is(err, diskapi.ErrNoPayload) || errors.Is(err, diskapi.ErrReadFailed) {
			write.IsIncomplete = true
		} else if err != nil {
			return false, err
		}
	}
	return needsVerification, nil
}

func (p *copyPass) transferSegment(ctx context.Context, file diskapi.SegmentID, size int64, throttle throttleFunc) error {
	for offset := int64(0); offset < size; offset += segmentChunkSize {
		p.waitWhilePaused(ctx)
		request := &diskapi.ReadSegmentRequest{Disk: p.header.Disk, Segment: file, Offset: offset, Size: int(min(segmentChunkSize, size-offset))}
		reply, err := diskapi.ExportSegment.Call(ctx, p.transport, p.source, request)
		if err != nil {
			return err
		}
		p.copiedBytes.Add(float64(request.Size))
		p.copiedCost += request.Size
		if err := errors.Join(p.target.WriteSegment(file, offset, reply.Data), throttle.wait(request.Size)); err != nil {
			return err
		}
	}
	return nil
}

// waitWhilePaused suspends a pass, which lasts at least as long as its largest object. Requests wait for a handoff, so that goes on.
func (p *copyPass) waitWhilePaused(ctx context.Context) {
	for placement := p.layout.GetPlacement(); placement.IsPaused && !placement.IsServing(p.child.ID) && placement.WaitForChange(ctx, idleDelay); {
		placement = p.layout.GetPlacement()
	}
}
