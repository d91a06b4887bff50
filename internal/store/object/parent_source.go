package object

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/erasure"
)

// linkSourceSlack is quorum.Round.Slack for the disks beyond a quorum, which alone may have a link if others have lost their index.
const linkSourceSlack = time.Second

// During a handoff, disk i of the parent has the same shards as disk i of a child. A repair reads it if the child's disk
// fails. A checksum binds a shard to its write and index, so the state of the parent's disk does not matter.
// A file that was linked after the switch has another write id on the parent: that of the file that the move has copied.

// setParent makes parent, which may be nil, the second source, and asks the disks of the set which files the write has linked.
// A write commits only after Q disks have recorded its links, and they prune none during a handoff.
func (s *shardSource) setParent(ctx context.Context, parent *layout.Set) error {
	if s.parent = parent; parent == nil || parent.ID > s.set {
		return nil
	}
	cluster, transport := s.store.layout, s.store.client.Transport
	s.linkSources = map[diskapi.SegmentID][]diskapi.SegmentID{}
	for pending := []record.WriteID{s.stored.Version.WriteID}; len(pending) > 0; {
		requested := pending
		round := quorum.Round[diskapi.LinkSourcesReply]{
			Layout: cluster, Transport: transport, Set: s.set, Operation: "read link sources",
			Disks: cluster.AllDisks(), Required: cluster.Quorum(), AwaitsAll: true, Slack: linkSourceSlack,
			Send: func(disk layout.DiskID, done func(*diskapi.LinkSourcesReply, error)) {
				diskapi.ReadLinkSources.Start(transport, cluster.GetNode(disk), &diskapi.LinkSourcesRequest{Disk: disk, WriteIDs: requested}, done)
			},
		}
		replies, err := round.Run(ctx, cluster.AllDisks())
		if err != nil {
			return fmt.Errorf("%w: writeID=%v: %v", ErrUnreadable, s.stored.Version.WriteID, err)
		}
		sourceIDs := map[record.WriteID]bool{}
		for index := range replies.Disks.All() {
			for _, link := range replies.ByDisk[index].Links {
				if sources := s.linkSources[link.File]; !slices.Contains(sources, link.Source) {
					s.linkSources[link.File], sourceIDs[link.Source.WriteID] = append(sources, link.Source), true
				}
			}
		}
		pending = slices.Collect(maps.Keys(sourceIDs))
	}
	return nil
}

// isAbsentFromParent reports whether the parent's disk at index has no index entry for the write, or for any whose files it has linked.
func (s *shardSource) isAbsentFromParent(ctx context.Context, index layout.DiskIndex, ignoresBlankSources bool) bool {
	writeIDs := map[record.WriteID]bool{s.stored.Version.WriteID: true}
	for _, sources := range s.linkSources {
		for _, source := range sources {
			writeIDs[source.WriteID] = true
		}
	}
	for writeID := range writeIDs {
		reply, err := diskapi.ExportPayloads.Call(ctx, s.store.client.Transport, s.parent.Disks[index].Node, s.newParentPayloadRequest(index, writeID))
		_, err = getExportedPayload(reply, err)
		if isAbsent := errors.Is(err, diskapi.ErrNoPayload) && (ignoresBlankSources || reply != nil && !reply.IsBlank); !isAbsent {
			return false
		}
	}
	return true
}

// NeedsParent reports whether the end of the handoff of set could lose stored. It is false if the disks of set decode
// the object, or if each copied disk has an intact payload or a source without an index entry for it. An absent or
// corrupt file proves nothing about a source, because an operator may bring it back. Nor does a blank source, unless
// ignoresBlankSources is set.
func (s *Store) NeedsParent(ctx context.Context, set layout.SetIndex, stored *record.Record, ignoresBlankSources bool) bool {
	placement := s.layout.GetPlacement()
	source, parent := &shardSource{store: s, set: set, stored: *stored}, placement.FindCopiedParent(set)
	if parent == nil || s.readAllStripes(ctx, set, nil, "", stored) == nil {
		return false
	} else if source.setParent(ctx, parent) != nil {
		return true
	}
	for index := range s.layout.AllDisks().All() {
		if placement.GetSet(set).Disks[index].Origin == parent.Disks[index].Origin {
			continue
		}
		if !source.isAbsentFromParent(ctx, index, ignoresBlankSources) && s.VerifyPayload(ctx, source.getDisk(index), stored, nil) != nil {
			return true
		}
	}
	return false
}

// MaySourceHoldPayload reports whether disk is copied in a handoff, from a source that has an intact payload of stored,
// has one whose files stored has linked, or does not answer.
func (s *Store) MaySourceHoldPayload(ctx context.Context, disk layout.DiskID, stored *record.Record) bool {
	placement := s.layout.GetPlacement()
	source := &shardSource{store: s, set: disk.Set, stored: *stored, parent: placement.FindCopiedParent(disk.Set)}
	if source.parent == nil || source.parent.Disks[disk.Index].Origin == placement.GetSet(disk.Set).Disks[disk.Index].Origin {
		return false
	}
	node, writeID := source.parent.Disks[disk.Index].Node, stored.Version.WriteID
	payload, err := getExportedPayload(diskapi.ExportPayloads.Call(ctx, s.client.Transport, node, source.newParentPayloadRequest(disk.Index, writeID)))
	if err == nil {
		err = s.VerifyCopy(layout.DiskID{Set: source.parent.ID, Index: disk.Index}, stored, payload, func(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
			return diskapi.ExportSegment.Call(ctx, s.client.Transport, node, request)
		})
	} else if errors.Is(err, diskapi.ErrNoPayload) {
		return source.setParent(ctx, source.parent) != nil || len(source.linkSources) > 0 && !source.isAbsentFromParent(ctx, disk.Index, true)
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

// listLinkedFiles returns file and its direct and indirect sources, each once, in breadth-first order.
func (s *shardSource) listLinkedFiles(file diskapi.SegmentID) []diskapi.SegmentID {
	files, isListed := []diskapi.SegmentID{file}, map[diskapi.SegmentID]bool{file: true}
	for index := 0; index < len(files); index++ {
		for _, source := range s.linkSources[files[index]] {
			if !isListed[source] {
				files, isListed[source] = append(files, source), true
			}
		}
	}
	return files
}

// startParentBlockRead reads stripe from the first of files that the parent's disk at index has.
func (s *shardSource) startParentBlockRead(index layout.DiskIndex, files []diskapi.SegmentID, stripe erasure.Stripe, results chan<- blockResult) {
	request := newBlockRequest(layout.DiskID{Set: s.parent.ID, Index: index}, files[0], stripe)
	diskapi.ExportSegment.Start(s.store.client.Transport, s.parent.Disks[index].Node, request, func(reply *diskapi.ReadSegmentReply, err error) {
		if len(files) > 1 && errors.Is(err, diskapi.ErrNoPayload) {
			s.startParentBlockRead(index, files[1:], stripe, results)
			return
		}
		newBlockCallback(index, results)(reply, err)
	})
}

func (s *shardSource) startParentPayloadRead(index layout.DiskIndex, done func(*diskapi.Payload, error)) {
	diskapi.ExportPayloads.Start(s.store.client.Transport, s.parent.Disks[index].Node, s.newParentPayloadRequest(index, s.stored.Version.WriteID), func(reply *diskapi.ExportPayloadsReply, err error) {
		done(getExportedPayload(reply, err))
	})
}

func (s *shardSource) newParentPayloadRequest(index layout.DiskIndex, writeID record.WriteID) *diskapi.ExportPayloadsRequest {
	return &diskapi.ExportPayloadsRequest{
		Header: diskapi.ExportHeader{Disk: layout.DiskID{Set: s.parent.ID, Index: index}, Child: s.set}, WriteIDs: []record.WriteID{writeID},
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
