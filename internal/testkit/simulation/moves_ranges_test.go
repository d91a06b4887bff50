package simulation

import (
	"context"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// The key belongs to the first child of a split, and the calls name the second.
func TestDiskRefusesKeysOutsideItsRange(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		ctx, transport := context.Background(), s.getProcess(0).Client.Transport
		id, key := layout.DiskID{Set: s.observeTable().Sets[1].ID}, record.NewKey(record.SpaceAccessKey, 0, "key")
		value := record.Record{Kind: record.KindValue, Version: record.Version{Counter: 1 << 60}}
		expectRefusal := func(_ any, err error) {
			s.test.Helper()
			s.expectError(err, diskapi.ErrMoving)
		}
		expectRefusal(diskapi.Read.Call(ctx, transport, s.layout.GetNode(id), &diskapi.ReadRequest{Disk: id, Key: key}))
		expectRefusal(diskapi.Reserve.Call(ctx, transport, s.layout.GetNode(id), &diskapi.ReserveRequest{Disk: id, Key: key}))
		expectRefusal(diskapi.Prepare.Call(ctx, transport, s.layout.GetNode(id), &diskapi.PrepareRequest{Disk: id, Key: key}))
		expectRefusal(diskapi.Commit.Call(ctx, transport, s.layout.GetNode(id), &diskapi.CommitRequest{Disk: id, Key: key, Record: value}))
		expectRefusal(diskapi.WriteBack.Call(ctx, transport, s.layout.GetNode(id), &diskapi.WriteBackRequest{Disk: id, Items: []diskapi.WriteBackItem{{Key: key, Record: value}}}))
	})
}
