package disk

import (
	"context"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
)

const damageBacklogName = "damage"

// LoadDamageBacklog returns the write ids of the last StoreDamageBacklog.
func (h *Host) LoadDamageBacklog(id layout.DiskID) (writeIDs []record.WriteID, _ error) {
	d, err := h.GetDisk(id)
	if err != nil {
		return nil, err
	}
	encoded, err := d.getMetadata(damageBacklogName)
	for field := range slices.Chunk(encoded, len(record.WriteID{})) {
		var writeID record.WriteID
		copy(writeID[:], field)
		writeIDs = append(writeIDs, writeID)
	}
	return writeIDs, err
}

// StoreDamageBacklog syncs the payloads that reads have reported as damaged, and that are not checked yet.
func (h *Host) StoreDamageBacklog(ctx context.Context, id layout.DiskID, writeIDs []record.WriteID) error {
	encoded := []byte{}
	for _, writeID := range writeIDs {
		encoded = append(encoded, writeID[:]...)
	}
	return h.mutateDisk(ctx, id, func(b *batch) error {
		b.setMetadata(damageBacklogName, encoded)
		return nil
	})
}
