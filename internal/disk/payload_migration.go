package disk

import (
	"context"
	"slices"
	"syscall"

	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// migrationStepBytes of payloads are stored twice before a compaction removes them from the index.
const migrationStepBytes = 8 << 20

// payloadMigration moves the payloads of format version 1 out of the index of an open disk.
type payloadMigration struct{ disk *Disk }

// moveIndexedPayloads moves the payloads of format version 1 to the log, where they outlive the index (I18).
// It pauses while the disk is short of space.
func (m payloadMigration) moveIndexedPayloads() error {
	d := m.disk
	start, movedBytes := []byte{byte(keyspace.Payload)}, 0
	hasSpace := func() bool { return d.space.GetUsableBytes() > 4*migrationStepBytes }
	if d.view.Load().state.HasOnlyLoggedPayloads || !hasSpace() {
		return nil
	}
	err := d.visitWriteIDs(keyspace.Payload, func(value []byte) bool { return !payloadlog.IsLocation(value) }, func(ids []record.WriteID) (err error) {
		for len(ids) > 0 && err == nil {
			if !hasSpace() {
				return space.ConvertError(syscall.ENOSPC)
			}
			end := append(keyspace.Payload.EncodeWriteID(ids[len(ids)-1]), 0)
			// The wait cannot be cancelled: the committer answers every mutation, if only with ErrOffline.
			_, err = d.waitForMutation(context.Background(), maxRelocatedBytes, func(b *batch) (err error) {
				initialSize := d.payloads.GetSize()
				ids, err = m.movePayloadsToLog(b, ids)
				movedBytes += int(d.payloads.GetSize() - initialSize)
				return err
			})
			if err == nil && movedBytes >= migrationStepBytes {
				err, movedBytes = d.database.Compact(d.guard.Context(), start, end, false), 0
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	_, err = d.mutate(d.guard.Context(), func(b *batch) error {
		b.editState().HasOnlyLoggedPayloads = true
		return nil
	})
	return err
}

// movePayloadsToLog moves about maxRelocatedBytes of the payloads of ids, and returns the remaining ids.
func (payloadMigration) movePayloadsToLog(b *batch, ids []record.WriteID) ([]record.WriteID, error) {
	var relocations []relocation
	for size := 0; len(ids) > 0 && size < maxRelocatedBytes; ids = ids[1:] {
		value, err := b.get(b.encodeWriteID(keyspace.Payload, ids[0]))
		if err != nil {
			return ids, err
		}
		if value == nil || payloadlog.IsLocation(value) || slices.Contains(b.changedPayloads, ids[0]) {
			continue
		}
		payload, err := keyspace.DecodeVersion1Payload(slices.Clone(value))
		if err != nil {
			return ids, err
		}
		relocations, size = append(relocations, relocation{id: ids[0], payload: payload}), size+len(value)
	}
	return ids, b.moveSyncedPayloads(relocations)
}
