package accesskey

import (
	"context"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
)

// QuorumRecords implements Records in record.SpaceAccessKey. All records are in one set, so that one scan reads them.
type QuorumRecords struct {
	Client *quorum.Client
	Walker *walk.Walker
}

// HomeSet is the set that stores the access keys. After a move they are in its descendant with hash 0. It is part of the disk format.
const HomeSet layout.SetIndex = 0

// WriteValue implements Records.
func (r QuorumRecords) WriteValue(ctx context.Context, name string, value []byte) error {
	kind := record.KindValue
	if value == nil {
		kind = record.KindTombstone
	}
	_, err := r.Client.WriteRecord(ctx, quorum.Target{Set: HomeSet, Key: record.NewKey(record.SpaceAccessKey, 0, name)}, kind, value)
	return err
}

// ReadValues implements Records.
func (r QuorumRecords) ReadValues(ctx context.Context) (map[string][]byte, error) {
	const pageSize = 1000
	start := record.NewKey(record.SpaceAccessKey, 0, "")
	end, values := record.PrefixEnd(start), map[string][]byte{}
	for {
		page, err := r.Walker.ScanShared(ctx, r.Client.Layout.GetPlacement().LocateHash(0), start, end, pageSize)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			values[entry.Key.Name()], start = entry.Record.Value, record.Successor(entry.Key)
		}
		if len(page.Entries) < pageSize {
			return values, nil
		}
	}
}
