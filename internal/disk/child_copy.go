package disk

import (
	"context"
	"encoding/json"
	"fmt"
	"math"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/shardfiles"
	"shardwalk/internal/record"
)

const copyProgressName = "copy"

// ChildCopy fills one boot of a new directory with a part of a parent's disk. Its changes fail once the copy is
// finished or the directory serves. One goroutine uses it. Like a task, it keeps the disk open while it uses shard files.
type ChildCopy struct {
	disk *Disk
	// UsesReserve stores payloads even while the disk counts as full.
	UsesReserve bool
}

// NewChildCopy returns the means to fill d.
func NewChildCopy(d *Disk) ChildCopy { return ChildCopy{disk: d} }

// CopyProgress says how far a copy has come.
type CopyProgress struct {
	// Cursor is in the parent's change log. Every change through it is applied to the keys below NextKey.
	Cursor diskapi.Cursor
	// NextKey is the first key that the scan has not compared with the parent's.
	NextKey []byte
}

// CopiedWrite is a record or an uncommitted prepare, with what the parent holds of its payload.
type CopiedWrite struct {
	// Record is absent for a key to remove. Of a prepare, it has only the write id.
	diskapi.Change
	IsPrepare bool
	diskapi.ExportedPayload
}

func (c ChildCopy) mutate(ctx context.Context, size int, apply func(*batch) error) error {
	_, err := c.disk.waitForMutation(ctx, size, func(b *batch) error {
		if handoff := &b.state.Handoff; handoff.Set != 0 || handoff.IsCopied || handoff.IsSealed {
			return fmt.Errorf("%w: the copy to %s has ended", diskapi.ErrBootChanged, c.disk.id)
		}
		return apply(b)
	})
	return err
}

// LoadProgress returns the value of the last StoreProgress, or the zero value.
func (c ChildCopy) LoadProgress() (progress CopyProgress, err error) {
	encoded, err := c.disk.getMetadata(copyProgressName)
	if err != nil || encoded == nil {
		return progress, err
	}
	return progress, json.Unmarshal(encoded, &progress)
}

// isIndexedCopy reports whether the directory is a copy that does not serve yet, and whose index lists all its payloads.
// It applies every overwrite and delete of its source, so it has as much garbage as a voting disk.
func (d *Disk) isIndexedCopy(state *protocolState) bool {
	return !d.options.isRootOrigin(d.id.Set) && d.id.Set != noSet && state.Handoff.Set == 0 && d.salvage.isFinished()
}

// CollectShardFiles deletes the shard files that the copy no longer needs. Once the directory serves, that is left to its maintenance.
func (c ChildCopy) CollectShardFiles() error {
	if c.disk.view.Load().state.Handoff.Set != 0 {
		return nil
	}
	if err := c.disk.acquire(); err != nil {
		return err
	}
	defer c.disk.release()
	return c.disk.containError(c.disk.shards.CollectExpired())
}

// StoreProgress syncs progress.
func (c ChildCopy) StoreProgress(ctx context.Context, progress CopyProgress) error {
	encoded, err := json.Marshal(progress)
	if err != nil {
		return err
	}
	return c.mutate(ctx, 0, func(b *batch) error {
		b.setMetadata(copyProgressName, encoded)
		return nil
	})
}

// ListRecords returns the records from start to next, which is at most end.
func (c ChildCopy) ListRecords(start, end record.Key) (records []diskapi.Change, next record.Key, err error) {
	return c.disk.listRecords(start, end, math.MaxInt, func(record.Key) bool { return true })
}

// ListMissingPayloads is that of Host.
func (c ChildCopy) ListMissingPayloads(after record.WriteID, limit int) ([]diskapi.Change, error) {
	if c.disk.view.Load().missingPayloadCount == 0 {
		return nil, nil
	}
	return c.disk.listMissingPayloads(after, limit)
}

// HasShardFiles reports whether the copy holds a whole payload with shard files under the write id.
func (c ChildCopy) HasShardFiles(id record.WriteID) (bool, error) {
	found, err := c.disk.lookUpReferences(id)
	return len(found.Segments) > 0 && !found.IsMissing, err
}

// WriteSegment writes a part of a shard file, and releases data. StoreWrites syncs the file.
func (c ChildCopy) WriteSegment(segment diskapi.SegmentID, offset int64, data diskapi.Block) error {
	if err := c.disk.acquire(); err != nil {
		return err
	}
	defer c.disk.release()
	_, err := c.disk.writeSegment(&diskapi.WriteSegmentRequest{Segment: segment, Offset: offset, Data: data}, c.UsesReserve)
	return err
}

// ReadSegment reads a part of a shard file.
func (c ChildCopy) ReadSegment(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
	if err := c.disk.acquire(); err != nil {
		return nil, err
	}
	defer c.disk.release()
	return c.disk.readSegment(request)
}

// LinkSegment makes a shard file a hard link to that of the disk parent of the node h, and reports whether that
// worked. It does if both are on one file system. StoreWrites syncs the link.
func (c ChildCopy) LinkSegment(h *Host, parent layout.DiskID, segment diskapi.SegmentID) bool {
	if err := c.disk.acquire(); err != nil {
		return false
	}
	defer c.disk.release()
	source, err := h.getStoredDisk(parent)
	if err != nil {
		return false
	}
	return c.disk.shards.LinkFromStore(source.shards, segment)
}

// StoreWrites syncs writes, whatever versions the disk has. Their shard files must have been written or linked.
func (c ChildCopy) StoreWrites(ctx context.Context, writes []CopiedWrite) error {
	if err := c.disk.acquire(); err != nil {
		return err
	}
	defer c.disk.release()
	d, size := c.disk, 0
	for index := range writes {
		write := &writes[index]
		size += len(write.Key) + len(write.Payload.Header) + len(write.Payload.Shard)
		if id := write.Record.Version.WriteID; len(write.Segments) > 0 {
			d.shards.PinAndWait(id, write.Segments)
			defer d.shards.Unpin(id, shardfiles.GracePeriod)
			missing, err := d.shards.SyncSegments(id, write.Segments, false)
			if err != nil {
				return err
			}
			write.IsIncomplete = write.IsIncomplete || len(missing) > 0
		}
	}
	if len(writes) == 0 {
		return nil
	}
	if err := d.space.Reserve(size); err != nil && !c.UsesReserve {
		return err
	}
	return c.mutate(ctx, size, func(b *batch) (err error) {
		for index := 0; index < len(writes) && err == nil; index++ {
			err = b.storeCopiedWrite(&writes[index])
		}
		return err
	})
}

func (b *batch) storeCopiedWrite(write *CopiedWrite) error {
	id := write.Record.Version.WriteID
	if len(write.Payload.Header) > 0 {
		request := &diskapi.PrepareRequest{Key: write.Key, WriteID: id, Payload: write.Payload, Segments: write.Segments}
		current, err := b.getRecord(write.Key)
		if err != nil {
			return err
		}
		if holdsWrite(&current, id) {
			return b.applyStorePayload(request, write.IsIncomplete)
		}
		_, isRepeated := b.prepares[id]
		b.holdPrepare(write.Key, id, write.IsIncomplete)
		if err := b.writePayload(request, isRepeated); err != nil {
			return err
		}
	}
	if write.IsPrepare {
		return nil
	}
	return b.replaceRecord(write.Key, write.Record)
}

// RetainPrepares drops the prepares that are not among those of the parent, and returns those that the copy lacks.
func (c ChildCopy) RetainPrepares(ctx context.Context, prepares []diskapi.ExportedPrepare) ([]CopiedWrite, error) {
	var lacking []CopiedWrite
	err := c.mutate(ctx, 0, func(b *batch) error {
		isListed := make(map[record.WriteID]bool, len(prepares))
		for _, listed := range prepares {
			isListed[listed.WriteID] = true
			if held, isHeld := b.prepares[listed.WriteID]; !isHeld || held.lacksSegments && !listed.IsIncomplete {
				prepared := diskapi.Change{Key: listed.Key, Record: record.Record{Kind: record.KindObject, Version: record.Version{WriteID: listed.WriteID}}}
				lacking = append(lacking, CopiedWrite{Change: prepared, IsPrepare: true})
			}
		}
		for id := range b.prepares {
			if !isListed[id] {
				if err := b.dropPrepare(id); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return lacking, nil
}

// AddOrphanMarks syncs marks of the parent.
func (c ChildCopy) AddOrphanMarks(ctx context.Context, marks []diskapi.OrphanMark) error {
	return c.mutate(ctx, 0, func(b *batch) error {
		b.isIsolated = true
		for _, mark := range marks {
			b.addOrphanMark(mark)
		}
		return nil
	})
}

// Finish adopts the protocol state of the sealed parent, whose records, prepares and marks the copy must have.
// The child inherits every field but those that describe the directory and its change log.
func (c ChildCopy) Finish(ctx context.Context, parent *diskapi.ExportStateReply) error {
	var inherited protocolState
	if err := json.Unmarshal(parent.ProtocolState, &inherited); err != nil {
		return fmt.Errorf("%w: the parent's protocol state: %v", rpc.ErrBadRequest, err)
	}
	return c.mutate(ctx, 0, func(b *batch) error {
		b.isIsolated = true
		own := b.editState()
		inherited.Disk, inherited.BootID, inherited.PastBoots, inherited.CursorHolders = own.Disk, own.BootID, own.PastBoots, own.CursorHolders
		inherited.OrphanMarkDigest, inherited.SyncCursors, inherited.Handoff = own.OrphanMarkDigest, nil, handoffState{IsCopied: true}
		inherited.HasOnlyLoggedPayloads, inherited.ExportedBoots, inherited.PeerHeads = own.HasOnlyLoggedPayloads, own.ExportedBoots, nil
		// A parent that has not voted since its start may be a restored directory, and the stamp must keep showing that.
		if inherited.VotingBootID = own.BootID; parent.WasVoting {
			inherited.DirectoryStamp = c.disk.readDirectoryStamp()
		}
		*own = inherited
		b.expireOrphanMarks(inherited.ExpiredWriteID)
		b.highest, b.resumesVoting = max(b.highest, parent.Highest), parent.WasVoting
		if parent.WasVoting {
			b.resetReservations()
			c.disk.reservations.InheritActivity(&parent.Activity)
		}
		return nil
	})
}
