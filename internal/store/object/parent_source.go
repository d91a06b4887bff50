package object

import (
	"context"
	"errors"
	"fmt"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/store/erasure"
)

// During a handoff, disk i of the parent has the same shards as disk i of a child. A repair reads it if the child's disk
// fails. A checksum binds a shard to its write and index, so the state of the parent's disk does not matter.

// NeedsParent reports whether the end of the handoff of set could lose stored. It is false if the disks of set decode
// the object, or if each copied disk has an intact payload or a source without an index entry for it. An absent or
// corrupt file proves nothing about a source, because an operator may bring it back. Nor does a blank source, unless
// ignoresBlankSources is set.
func (s *Store) NeedsParent(ctx context.Context, set layout.SetIndex, stored *record.Record, ignoresBlankSources bool) bool {
	placement := s.layout.GetPlacement()
	source := &shardSource{store: s, set: set, stored: *stored, parent: placement.FindCopiedParent(set)}
	if source.parent == nil || s.readAllStripes(ctx, set, nil, stored) == nil {
		return false
	}
	for index := range s.layout.AllDisks().All() {
		location := source.parent.Disks[index]
		if placement.GetSet(set).Disks[index].Origin == location.Origin {
			continue
		}
		reply, err := diskapi.ExportPayloads.Call(ctx, s.client.Transport, location.Node, source.newParentPayloadRequest(index))
		_, err = getExportedPayload(reply, err)
		isAbsent := errors.Is(err, diskapi.ErrNoPayload) && (ignoresBlankSources || reply != nil && !reply.IsBlank)
		if !isAbsent && s.VerifyPayload(ctx, source.getDisk(index), stored, nil) != nil {
			return true
		}
	}
	return false
}

// MaySourceHoldPayload reports whether disk is copied in a handoff, from a source that has an intact payload of stored or does not answer.
func (s *Store) MaySourceHoldPayload(ctx context.Context, disk layout.DiskID, stored *record.Record) bool {
	placement := s.layout.GetPlacement()
	source := &shardSource{store: s, set: disk.Set, stored: *stored, parent: placement.FindCopiedParent(disk.Set)}
	if source.parent == nil || source.parent.Disks[disk.Index].Origin == placement.GetSet(disk.Set).Disks[disk.Index].Origin {
		return false
	}
	node := source.parent.Disks[disk.Index].Node
	payload, err := getExportedPayload(diskapi.ExportPayloads.Call(ctx, s.client.Transport, node, source.newParentPayloadRequest(disk.Index)))
	if err == nil {
		err = s.VerifyCopy(layout.DiskID{Set: source.parent.ID, Index: disk.Index}, stored, payload, func(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
			return diskapi.ExportSegment.Call(ctx, s.client.Transport, node, request)
		})
	}
	return !isDamage(err)
}

// addResult records the result of one read, and reports whether the parent's disk is to be read next.
func (s *shardSource) addResult(failures *shardFailures, disk layout.DiskIndex, err error) (readsParent bool) {
	switch {
	case !failures.askedParents.Has(disk):
		failures.add(disk, err)
		if readsParent = err != nil && s.parent != nil; readsParent {
			failures.askedParents, failures.uncertainParents = failures.askedParents.With(disk), failures.uncertainParents.With(disk)
		}
	case err == nil:
		failures.damaged = failures.damaged.Without(disk)
	case isDamage(err) && !errors.Is(err, diskapi.ErrReadFailed), errors.Is(err, diskapi.ErrOffline) && s.isCopiedWithinDrive(disk):
		failures.uncertainParents = failures.uncertainParents.Without(disk)
	}
	return readsParent
}

// isCopiedWithinDrive reports whether the second source is an unfinished copy on the drive of the first. It is offline
// for a while after that drive was replaced, and has nothing then.
func (s *shardSource) isCopiedWithinDrive(index layout.DiskIndex) bool {
	return s.parent.ID > s.set && s.parent.Disks[index].Drive == s.store.layout.GetPlacement().GetSet(s.set).Disks[index].Drive
}

func (s *shardSource) startParentBlockRead(index layout.DiskIndex, file diskapi.SegmentID, stripe erasure.Stripe, results chan<- blockResult) {
	request := newBlockRequest(layout.DiskID{Set: s.parent.ID, Index: index}, file, stripe)
	diskapi.ExportSegment.Start(s.store.client.Transport, s.parent.Disks[index].Node, request, newBlockCallback(index, results))
}

func (s *shardSource) startParentPayloadRead(index layout.DiskIndex, done func(*diskapi.Payload, error)) {
	diskapi.ExportPayloads.Start(s.store.client.Transport, s.parent.Disks[index].Node, s.newParentPayloadRequest(index), func(reply *diskapi.ExportPayloadsReply, err error) {
		done(getExportedPayload(reply, err))
	})
}

func (s *shardSource) newParentPayloadRequest(index layout.DiskIndex) *diskapi.ExportPayloadsRequest {
	return &diskapi.ExportPayloadsRequest{
		Header: diskapi.ExportHeader{Disk: layout.DiskID{Set: s.parent.ID, Index: index}, Child: s.set}, WriteIDs: []record.WriteID{s.stored.Version.WriteID},
	}
}

// getExportedPayload converts the result of newParentPayloadRequest to that of diskapi.ReadPayload.
func getExportedPayload(reply *diskapi.ExportPayloadsReply, err error) (*diskapi.Payload, error) {
	switch {
	case err != nil:
		return nil, err
	case len(reply.Payloads) != 1:
		return nil, fmt.Errorf("the parent's disk sent payloadCount=%d, expected 1", len(reply.Payloads))
	case len(reply.Payloads[0].Payload.Header) > 0:
		return &reply.Payloads[0].Payload, nil
	case reply.Payloads[0].IsIncomplete:
		return nil, diskapi.ErrReadFailed
	}
	return nil, diskapi.ErrNoPayload
}
