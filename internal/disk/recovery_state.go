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
	"shardwalk/internal/disk/record"
)

// This file serves the recovery methods of diskapi. Package heal has the protocols that use them.

func (h *Host) registerRecovery(mux *rpc.Mux) {
	handleAsync(h, mux, diskapi.Inspect, func(r *diskapi.DiskRequest) layout.DiskID { return r.Disk },
		func(d *Disk, _ *diskapi.DiskRequest, respond func(*diskapi.Status, error)) {
			respond(d.view.Load().getRecoveryStatus(), nil)
		})
	handleBlocking(h, mux, diskapi.Register, func(r *diskapi.RegisterRequest) layout.DiskID { return r.Disk }, (*Disk).registerBoot)
	handleBlocking(h, mux, diskapi.Advance, func(r *diskapi.AdvanceRequest) layout.DiskID { return r.Disk }, (*Disk).advanceState)
	handleBlocking(h, mux, diskapi.Lookup, func(r *diskapi.LookupRequest) layout.DiskID { return r.Disk }, (*Disk).lookUpKeys)
	handleBlocking(h, mux, diskapi.ListWriteFences, func(r *diskapi.WriteFencesRequest) layout.DiskID { return r.Disk }, (*Disk).listWriteFences)
	handleBlocking(h, mux, diskapi.ListOrphans, func(r *diskapi.OrphansRequest) layout.DiskID { return r.Disk }, (*Disk).listOrphans)
	handleBlocking(h, mux, diskapi.Reopen, func(r *diskapi.ReopenRequest) layout.DiskID { return r.Disk }, (*Disk).reopenBoot)
}

func (v *view) getRecoveryStatus() *diskapi.Status {
	status := &diskapi.Status{
		State: v.getState(""), Head: v.getCursor(), Fence: v.state.Fence, SyncCursors: v.state.SyncCursors,
		WriteFenceDigest: v.state.WriteFenceDigest, ExpiredWriteID: v.state.ExpiredWriteID,
		TombstoneCount: v.tombstones, MissingPayloadCount: v.missingPayloadCount, MayLackPrepares: v.state.MayLackPrepares,
	}
	if status.SyncCursors == nil {
		status.SyncCursors = make([]diskapi.Cursor, len(v.state.KnownBoots))
	}
	return status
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
	return synced.getRecoveryStatus(), nil
}

func (d *Disk) registerBoot(request *diskapi.RegisterRequest) (*diskapi.Status, error) {
	return d.mutateState(func(b *batch) error {
		if int(request.Index) >= len(b.state.KnownBoots) {
			return fmt.Errorf("%w: disk index %d is outside the set", rpc.ErrBadRequest, request.Index)
		}
		b.raiseKnownBoot(request.Index, request.Boot)
		return nil
	})
}

// raiseKnownBoot never changes the disk's own number: only its catch-up may claim a new boot.
func (b *batch) raiseKnownBoot(index layout.DiskIndex, boot uint32) {
	if index != b.disk.id.Index && boot > b.state.KnownBoots[index] {
		b.editState().KnownBoots[index] = boot
	}
}

func (d *Disk) advanceState(request *diskapi.AdvanceRequest) (*diskapi.Status, error) {
	return d.mutateState(func(b *batch) error {
		if err := errors.Join(b.checkVoting(), b.validateStep(request)); err != nil {
			return err
		}
		for index, known := range b.state.KnownBoots {
			if observed := request.KnownBoots[index]; known > observed || known != observed && index == int(d.id.Index) {
				return fmt.Errorf("%w: %s knows boot %d of disk %d, and the caller %d", diskapi.ErrBootChanged, d.id, known, index, observed)
			}
		}
		return b.applyStep(request)
	})
}

func (b *batch) validateStep(step *diskapi.AdvanceRequest) error {
	if size := len(b.state.KnownBoots); len(step.KnownBoots) != size || len(step.SyncCursors) != 0 && len(step.SyncCursors) != size {
		return fmt.Errorf("%w: bootCount=%d, cursorCount=%d, setSize=%d", rpc.ErrBadRequest, len(step.KnownBoots), len(step.SyncCursors), size)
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
	if step.Fence > b.state.Fence || step.Floor > b.state.Floor {
		state := b.editState()
		state.Fence, state.Floor = max(state.Fence, step.Fence), max(state.Floor, step.Floor)
	}
	stored := b.getRecoveryStatus().SyncCursors
	cursors := slices.Clone(stored)
	for index, cursor := range step.SyncCursors {
		if cursor != (diskapi.Cursor{}) && index != int(b.disk.id.Index) {
			cursors[index] = cursor
		}
	}
	if !slices.Equal(cursors, stored) {
		b.editState().SyncCursors = cursors
	}
	for _, fence := range step.WriteFences {
		if err := b.addWriteFence(fence); err != nil {
			return err
		}
	}
	if step.ExpiredWriteID != (record.WriteID{}) {
		b.expireWriteFences(step.ExpiredWriteID)
	}
	return nil
}

// isWriteFenced reports whether a write may no longer be committed.
func (b *batch) isWriteFenced(id record.WriteID) bool {
	return b.writeFences[id] != writeUnfenced || b.isWriteExpired(id)
}

func (b *batch) isWriteExpired(id record.WriteID) bool {
	return b.state.ExpiredWriteID != record.WriteID{} && bytes.Compare(id[:], b.state.ExpiredWriteID[:]) <= 0
}

func (b *batch) addWriteFence(added diskapi.WriteFence) error {
	if !added.IsAborted {
		b.setWriteFence(added.WriteID, added.Key, max(b.writeFences[added.WriteID], writeFenced))
		return nil
	}
	b.setWriteFence(added.WriteID, added.Key, writeAborted)
	return b.dropPrepare(added.WriteID)
}

func (b *batch) expireWriteFences(through record.WriteID) {
	if !b.isWriteExpired(through) {
		b.editState().ExpiredWriteID = through
	}
	for id := range b.writeFences {
		if b.isWriteExpired(id) {
			b.setWriteFence(id, "", writeUnfenced)
		}
	}
}

// setWriteFence stores the fence of a write to key. writeUnfenced deletes it. The batch must come from Disk.mutate.
func (b *batch) setWriteFence(id record.WriteID, key record.Key, fence writeFence) {
	previous := b.writeFences[id]
	if previous == fence {
		return
	}
	b.editState().WriteFenceDigest ^= hashWriteFence(id, previous) ^ hashWriteFence(id, fence)
	if fence == writeUnfenced {
		delete(b.writeFences, id)
		b.remove(b.encodeWriteID(keyspaceWriteFence, id))
		return
	}
	b.writeFences[id] = fence
	b.set(b.encodeWriteID(keyspaceWriteFence, id), append([]byte{byte(fence)}, key...))
}

func hashWriteFence(id record.WriteID, fence writeFence) uint64 {
	if fence == writeUnfenced {
		return 0
	}
	return xxh3.HashSeed(id[:], uint64(fence))
}

func (d *Disk) listWriteFences(request *diskapi.WriteFencesRequest) (*diskapi.WriteFencesReply, error) {
	reply := new(diskapi.WriteFencesReply)
	return reply, d.scanKeyspace(keyspaceWriteFence, append(request.After[:], 0), func(id, value []byte) bool {
		if reply.HasMore = len(reply.Fences) >= max(request.Limit, 1); !reply.HasMore {
			reply.Fences = append(reply.Fences, diskapi.WriteFence{
				WriteID: record.WriteID(id), Key: record.Key(value[1:]), IsAborted: writeFence(value[0]) == writeAborted,
			})
		}
		return !reply.HasMore
	})
}

func (d *Disk) listOrphans(request *diskapi.OrphansRequest) (*diskapi.WriteFencesReply, error) {
	reply, deadline := new(diskapi.WriteFencesReply), time.Now().Add(-time.Duration(request.MinAgeMillis)*time.Millisecond)
	// Only the committer may read the prepares. A batch without writes is not synced.
	_, err := d.waitForMutation(context.Background(), 0, func(b *batch) error {
		for id, prepared := range b.prepares {
			if reply.HasMore = len(reply.Fences) >= request.Limit; reply.HasMore {
				break
			}
			if !prepared.preparedAt.After(deadline) {
				reply.Fences = append(reply.Fences, diskapi.WriteFence{WriteID: id, Key: prepared.key})
			}
		}
		return nil
	})
	return reply, err
}

func (d *Disk) lookUpKeys(request *diskapi.LookupRequest) (*diskapi.ScanResult, error) {
	if !slices.IsSorted(request.Keys) {
		return nil, fmt.Errorf("%w: the keys of a lookup must ascend", rpc.ErrBadRequest)
	}
	defer d.applySlowdown(time.Now())
	result := new(diskapi.ScanResult)
	return result, d.readIndex(newLookupOptions(), func(index reader) error {
		var writer record.RunWriter
		for _, key := range request.Keys {
			encodedKey := keyspaceRecord.encodeKey(key)
			value, err := lookUp(index.Iterator, encodedKey)
			if err != nil {
				return err
			}
			if value != nil {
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
