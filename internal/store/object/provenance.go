package object

import (
	"cmp"
	"context"
	"encoding/binary"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

// provenance is the part of a payload header that relates it to earlier versions of its key. It is zero for most
// writes, and for all those of release 0.3.0 and earlier.
type provenance struct {
	// contentCounter is the counter of the write that stored the content. It is set for a rewrite, and for a part that has an origin.
	contentCounter uint64
	// reproposed is the version that a reproposal repeats.
	reproposed record.Version
	// endMillis is Info.EndMillis.
	endMillis int64
}

func (p *provenance) append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, p.contentCounter), uint64(p.endMillis))
	if buffer = binary.AppendUvarint(buffer, p.reproposed.Counter); p.reproposed.Counter == 0 {
		return buffer
	}
	return append(buffer, p.reproposed.WriteID[:]...)
}

func (d *decoder) readProvenance() provenance {
	decoded := provenance{contentCounter: d.readUvarint(), endMillis: int64(d.readUvarint())}
	if decoded.reproposed.Counter = d.readUvarint(); decoded.reproposed.Counter != 0 {
		copy(decoded.reproposed.WriteID[:], d.readBytes(uint64(len(record.WriteID{}))))
	}
	return decoded
}

// getContentCounter returns a counter that the rewrites of version share with it. p is the provenance of version.
func (p *provenance) getContentCounter(version record.Version) uint64 {
	return cmp.Or(p.contentCounter, version.Counter)
}

// readProvenance returns the provenance of the object that current has.
func (s *Store) readProvenance(ctx context.Context, key record.Key, current *quorum.ReadResult) (provenance, error) {
	stored := s.newPayload(current.Set, key, &current.Record, false)
	stored.allowsOverwritten = true
	err := stored.complete(ctx, current.Payloads, false)
	return stored.header.provenance, err
}

// readReproposedVersion implements quorum.Client.ReadReproposedVersion.
func (s *Store) readReproposedVersion(ctx context.Context, key record.Key, current *quorum.ReadResult) (record.Version, error) {
	stored, err := s.readProvenance(ctx, key, current)
	return stored.reproposed, err
}

// readContentCounter implements quorum.Client.ReadContentCounter.
func (s *Store) readContentCounter(ctx context.Context, key record.Key, current *quorum.ReadResult) (uint64, error) {
	stored, err := s.readProvenance(ctx, key, current)
	return stored.getContentCounter(current.Record.Version), err
}
