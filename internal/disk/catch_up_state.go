package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
)

// This file serves the healing methods of diskapi. Package heal has the protocols that use them.

func (h *Host) registerHealing(mux *rpc.Mux) {
	handleAsync(h, mux, diskapi.Inspect, func(r *diskapi.DiskRequest) layout.DiskID { return r.Disk },
		func(d *Disk, _ *diskapi.DiskRequest, respond func(*diskapi.Status, error)) {
			respond(d.inspectRecovery(), nil)
		})
	handleBlocking(h, mux, diskapi.Register, func(r *diskapi.RegisterRequest) layout.DiskID { return r.Disk }, (*Disk).registerBoot)
	handleBlocking(h, mux, diskapi.Advance, func(r *diskapi.AdvanceRequest) layout.DiskID { return r.Disk }, (*Disk).advanceState)
	handleBlocking(h, mux, diskapi.Lookup, func(r *diskapi.LookupRequest) layout.DiskID { return r.Disk }, (*Disk).lookUpKeys)
	handleBlocking(h, mux, diskapi.ListOrphanMarks, func(r *diskapi.OrphanMarksRequest) layout.DiskID { return r.Disk }, (*Disk).listOrphanMarks)
	handleBlocking(h, mux, diskapi.ListOrphans, func(r *diskapi.OrphansRequest) layout.DiskID { return r.Disk }, (*Disk).listOrphans)
	handleBlocking(h, mux, diskapi.Reopen, func(r *diskapi.ReopenRequest) layout.DiskID { return r.Disk }, (*Disk).reopenBoot)
}

func (v *view) getHealingStatus() *diskapi.Status {
	status := &diskapi.Status{
		State: v.getState(""), Head: v.getCursor(), CommitCutoff: v.state.CommitCutoff, SyncCursors: v.state.SyncCursors, PeerHeads: v.state.PeerHeads,
		ReservationCeiling: v.state.ReservationCeiling, OrphanMarkDigest: v.state.OrphanMarkDigest, ExpiredWriteID: v.state.ExpiredWriteID,
		TombstoneCount: v.tombstones, MissingPayloadCount: v.missingPayloadCount, FloorTarget: v.state.FloorTarget,
		Integrity: v.getIntegrity(), IsRolledBack: v.isRolledBack, IsCopy: v.isCopy() && v.state.WasComplete, MayLackPrepares: !v.hasRebuiltPrepares, HasLostState: v.state.HasLostState,
		Upgrade: v.state.Upgrade, JoinedRecovery: v.state.JoinedRecovery, FinishedRecovery: v.state.FinishedRecovery, MarkedRecovery: v.markedRecovery,
		VotedBoot: v.state.VotedBoot, IsDiverged: v.state.IsDiverged,
		WasSuperseded: v.state.WasSuperseded, PrepareSequence: v.prepareSequence, MissingPayloadChangeCount: v.missingPayloadChangeCount,
	}
	if status.SyncCursors == nil {
		status.SyncCursors = make([]diskapi.Cursor, len(v.state.KnownBoots))
	}
	if status.PeerHeads == nil {
		status.PeerHeads = make([]diskapi.Cursor, len(v.state.KnownBoots))
	}
	return status
}

func (v *view) getIntegrity() diskapi.Integrity {
	switch {
	case v.state.IsRetired:
		return diskapi.IntegrityRetired
	case !v.state.WasComplete:
		return diskapi.IntegrityBlank
	case v.state.IsRestored:
		return diskapi.IntegrityRestored
	case v.isVoting || v.hasChosenBoot:
		return diskapi.IntegrityIntact
	}
	return diskapi.IntegrityUnchecked
}

func (v *view) checkBootID(bootID uint64) error {
	if bootID != v.state.BootID {
		return fmt.Errorf("%w: %s has bootID=%016x, expected %016x", diskapi.ErrBootChanged, v.state.Disk, v.state.BootID, bootID)
	}
	return nil
}

func (d *Disk) mutateState(apply func(*batch) error) (*diskapi.Status, error) {
	// The wait cannot be cancelled: the committer answers every mutation, if only with ErrOffline.
	synced, err := d.mutate(context.Background(), apply)
	if err != nil {
		return nil, err
	}
	return synced.getHealingStatus(), nil
}

func (d *Disk) registerBoot(request *diskapi.RegisterRequest) (*diskapi.Status, error) {
	return d.mutateState(func(b *batch) error {
		if int(request.Index) >= len(b.state.KnownBoots) {
			return fmt.Errorf("%w: disk index %d is outside the set", rpc.ErrBadRequest, request.Index)
		}
		b.raiseKnownBoot(request.Index, request.Boot)
		b.retainCursorBoots(layout.DiskMask(0).With(request.Index).Without(d.id.Index), request.CursorBootID)
		if request.Recovery > b.state.JoinedRecovery {
			b.editState().JoinedRecovery = request.Recovery
		}
		return nil
	})
}

// raiseKnownBoot never changes the disk's own number: only its catch-up may claim a new boot.
func (b *batch) raiseKnownBoot(index layout.DiskIndex, boot uint32) {
	if index != b.disk.id.Index && boot > b.state.KnownBoots[index] {
		b.editState().KnownBoots[index] = boot
	}
}

func (d *Disk) advanceState(request *diskapi.AdvanceRequest) (status *diskapi.Status, err error) {
	for _, part := range d.splitStep(request) {
		if status, err = d.advanceByPart(&part); err != nil {
			break
		}
	}
	return status, err
}

func (d *Disk) advanceByPart(request *diskapi.AdvanceRequest) (*diskapi.Status, error) {
	return d.mutateState(func(b *batch) error {
		if err := errors.Join(b.checkVoting(), b.validateStep(request)); err != nil {
			return err
		}
		for index, known := range b.state.KnownBoots {
			if observed := request.KnownBoots[index]; known > observed || known != observed && index == int(d.id.Index) {
				return fmt.Errorf("%w: %s knows boot %d of disk %d, and the caller %d", diskapi.ErrBootChanged, d.id, known, index, observed)
			}
		}
		var holders layout.DiskMask // The coordinator stores the same cursors on each member.
		for index, cursor := range request.SyncCursors {
			if cursor != (diskapi.Cursor{}) && index != int(d.id.Index) {
				holders = holders.With(layout.DiskIndex(index))
			}
		}
		if holders != 0 {
			b.retainCursorBoots(holders, request.SyncCursors[d.id.Index].BootID)
		}
		return b.applyStep(request)
	})
}

func (b *batch) validateStep(step *diskapi.AdvanceRequest) error {
	for _, cursors := range [][]diskapi.Cursor{step.SyncCursors, step.PeerHeads} {
		if size := len(b.state.KnownBoots); len(step.KnownBoots) != size || len(cursors) != 0 && len(cursors) != size {
			return fmt.Errorf("%w: bootCount=%d, cursorCount=%d, setSize=%d", rpc.ErrBadRequest, len(step.KnownBoots), len(cursors), size)
		}
	}
	return b.checkBootID(step.BootID)
}

// applyStep raises the state. A step that changes nothing writes nothing.
func (b *batch) applyStep(step *diskapi.AdvanceRequest) error {
	for index, boot := range step.KnownBoots {
		b.raiseKnownBoot(layout.DiskIndex(index), boot)
	}
	if step.Floor > b.state.Floor {
		b.notePurge()
	}
	if step.CommitCutoff > b.state.CommitCutoff || step.Floor > b.state.Floor {
		state := b.editState()
		state.CommitCutoff, state.Floor = max(state.CommitCutoff, step.CommitCutoff), max(state.Floor, step.Floor)
	}
	b.noteSyncCursors(step.SyncCursors)
	if step.FloorTarget > b.state.FloorTarget {
		b.editState().FloorTarget, b.highest = step.FloorTarget, max(b.highest, step.FloorTarget)
	}
	stored := b.getHealingStatus()
	cursors, heads := b.advanceCursors(stored.SyncCursors, step.SyncCursors), b.advanceCursors(stored.PeerHeads, step.PeerHeads)
	for index, cursor := range cursors {
		// Such a head may be in the log of a replaced drive. A catch-up that skipped to it would lose that source.
		if cursor != stored.SyncCursors[index] && cursor.BootID != heads[index].BootID {
			heads[index] = diskapi.Cursor{}
		}
	}
	if !slices.Equal(cursors, stored.SyncCursors) {
		b.editState().SyncCursors = cursors
	}
	if !slices.Equal(heads, stored.PeerHeads) {
		b.editState().PeerHeads = heads
	}
	for _, mark := range step.OrphanMarks {
		b.addOrphanMark(mark)
	}
	for _, id := range step.DroppedWrites {
		if err := b.dropPrepare(id); err != nil {
			return err
		}
	}
	if step.ExpiredWriteID != (record.WriteID{}) || step.Floor != 0 {
		b.expireOrphanMarks(step.ExpiredWriteID)
	}
	return nil
}

// advanceCursors returns stored with the peers' nonzero elements of incoming. No cursor moves backward within a boot: a session
// starts at the oldest cursors of its members, and the newer ones are the evidence of a rollback (I12).
func (b *batch) advanceCursors(stored, incoming []diskapi.Cursor) []diskapi.Cursor {
	cursors := slices.Clone(stored)
	for index, cursor := range incoming {
		isOlder := cursor.BootID == stored[index].BootID && cursor.Sequence < stored[index].Sequence
		if cursor != (diskapi.Cursor{}) && index != int(b.disk.id.Index) && !isOlder {
			cursors[index] = cursor
		}
	}
	return cursors
}

// isWriteMarked reports whether a write may no longer be committed.
func (b *batch) isWriteMarked(id record.WriteID) bool {
	return b.orphanMarks[id] != writeUnmarked || b.isWriteExpired(id)
}

func (b *batch) isWriteExpired(id record.WriteID) bool {
	return b.state.ExpiredWriteID != record.WriteID{} && bytes.Compare(id[:], b.state.ExpiredWriteID[:]) <= 0
}

func (b *batch) addOrphanMark(added diskapi.OrphanMark) {
	mark := max(b.orphanMarks[added.WriteID], writeMarked)
	if added.IsAborted {
		mark = writeAborted
	}
	b.setOrphanMark(added.WriteID, added.Key, mark)
}

func (b *batch) expireOrphanMarks(through record.WriteID) {
	if bytes.Compare(through[:], b.state.ExpiredWriteID[:]) > 0 {
		b.editState().ExpiredWriteID = through
	}
	// Until the floor has passed an aborted write, only its mark keeps a restored copy of its record from winning (I11).
	if b.state.Floor < b.state.FloorTarget || b.retainsSiblings() {
		return
	}
	// The next clean-up or purge removes the others.
	remainingCount := len(b.orphanMarks)
	if b.disk.space.HasLostReserve() {
		remainingCount = maxSmallRemovalCount
	}
	for id := range b.orphanMarks {
		if b.isWriteExpired(id) && remainingCount > 0 {
			b.setOrphanMark(id, "", writeUnmarked)
			remainingCount--
		}
	}
}

// setOrphanMark stores the mark of a write to key. writeUnmarked deletes it. The batch must come from Disk.mutate.
func (b *batch) setOrphanMark(id record.WriteID, key record.Key, mark orphanMark) {
	previous := b.orphanMarks[id]
	if previous == mark {
		return
	}
	b.editState().OrphanMarkDigest ^= hashOrphanMark(id, previous) ^ hashOrphanMark(id, mark)
	if mark == writeUnmarked {
		delete(b.orphanMarks, id)
		b.remove(b.encodeWriteID(keyspace.OrphanMark, id))
		return
	}
	b.orphanMarks[id] = mark
	b.set(b.encodeWriteID(keyspace.OrphanMark, id), append([]byte{byte(mark)}, key...))
}

func hashOrphanMark(id record.WriteID, mark orphanMark) uint64 {
	if mark == writeUnmarked {
		return 0
	}
	return xxh3.HashSeed(id[:], uint64(mark))
}

func (d *Disk) listOrphanMarks(request *diskapi.OrphanMarksRequest) (*diskapi.OrphanMarksReply, error) {
	reply := new(diskapi.OrphanMarksReply)
	return reply, d.scanKeyspace(keyspace.OrphanMark, append(request.After[:], 0), func(id, value []byte) bool {
		if reply.HasMore = len(reply.Marks) >= max(request.Limit, 1); !reply.HasMore {
			reply.Marks = append(reply.Marks, diskapi.OrphanMark{
				WriteID: record.WriteID(id), Key: record.Key(value[1:]), IsAborted: orphanMark(value[0]) == writeAborted,
			})
		}
		return !reply.HasMore
	})
}

func (d *Disk) listOrphans(request *diskapi.OrphansRequest) (*diskapi.OrphanMarksReply, error) {
	reply, deadline := new(diskapi.OrphanMarksReply), time.Now().Add(-time.Duration(request.MinAgeMillis)*time.Millisecond)
	limit := max(request.Limit, 1)
	keepLowestIDs := func() {
		slices.SortFunc(reply.Marks, diskapi.CompareOrphanMarks)
		if len(reply.Marks) > limit {
			reply.Marks, reply.HasMore = reply.Marks[:limit], true
		}
	}
	// Only the committer may read the prepares. A batch without writes is not synced.
	_, err := d.waitForMutation(context.Background(), 0, func(b *batch) error {
		for id, prepared := range b.prepares {
			if bytes.Compare(id[:], request.After[:]) <= 0 || reply.HasMore && bytes.Compare(id[:], reply.Marks[limit-1].WriteID[:]) > 0 {
				continue
			}
			if !prepared.preparedAt.After(deadline) && !isHidden(d, &b.view, prepared.key) {
				reply.Marks = append(reply.Marks, diskapi.OrphanMark{WriteID: id, Key: prepared.key, IsIncomplete: prepared.lacksSegments})
			}
			if len(reply.Marks)/2 >= limit {
				keepLowestIDs()
			}
		}
		return nil
	})
	keepLowestIDs()
	reply.MarkBudgetBytes = d.space.GetMarkBudget(smallBatchSize)
	return reply, err
}

func (d *Disk) discardPrepare(request *diskapi.DiscardPrepareRequest, respond func(*diskapi.EmptyReply, error)) {
	d.enqueue(mutation{
		size: len(request.WriteID),
		apply: func(b *batch) error {
			if err := b.checkVoting(); err != nil {
				return err
			}
			return b.dropPrepare(request.WriteID)
		},
		finish: func(_ *view, err error) { respond(&diskapi.EmptyReply{}, err) },
	})
}

func (d *Disk) lookUpKeys(request *diskapi.LookupRequest) (*diskapi.ScanResult, error) {
	if !slices.IsSorted(request.Keys) {
		return nil, fmt.Errorf("%w: the keys of a lookup must ascend", rpc.ErrBadRequest)
	}
	defer d.applySlowdown(time.Now())
	result := &diskapi.ScanResult{Next: diskapi.KeyspaceEnd}
	return result, d.readIndex(keyspace.NewLookupOptions(), func(index reader) error {
		var writer record.RunWriter
		for _, key := range request.Keys {
			if len(writer.Run) >= maxReplyValueBytes {
				result.Next = key
				break
			}
			encodedKey := keyspace.Record.EncodeKey(key)
			value, err := keyspace.LookUp(index.Iterator, encodedKey)
			if err != nil {
				return err
			}
			if value != nil && !isHidden(d, index.view, key) {
				writer.Add(encodedKey[1:], value)
			}
		}
		result.State, result.Cursor, result.Run = index.view.getState(""), index.cursor, writer.Run
		return nil
	})
}

func (d *Disk) reopenBoot(request *diskapi.ReopenRequest) (*diskapi.EmptyReply, error) {
	if err := d.view.Load().checkBootID(request.BootID); err != nil {
		return nil, err
	}
	d.Reopen(errors.New("its set has moved on without it, so it must catch up again"))
	return &diskapi.EmptyReply{}, nil
}
