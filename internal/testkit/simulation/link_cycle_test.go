package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// Two writes have linked each other's files, and the disk has dropped both.
func TestDamageCheckEndsAtACycleOfLinks(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		ctx, transport, disk := context.Background(), s.getProcess(4).Client.Transport, layout.DiskID{}
		key, ids := record.NewKey(record.SpaceObject, 1, scriptKey), []record.WriteID{record.NewWriteID(time.Now()), record.NewWriteID(time.Now())}
		for index, id := range ids {
			segments := []diskapi.Segment{{Size: 1, LinkFrom: &diskapi.SegmentID{WriteID: ids[1-index]}}}
			_, err := diskapi.Prepare.Call(ctx, transport, 0, &diskapi.PrepareRequest{Disk: disk, Key: key, WriteID: id, Payload: diskapi.Payload{Header: []byte{1}}, Segments: segments})
			s.requireNoError(err)
			_, err = diskapi.DiscardPrepare.Call(ctx, transport, 0, &diskapi.DiscardPrepareRequest{Disk: disk, WriteID: id})
			s.requireNoError(err)
		}
		listCount := s.countRequests(diskapi.ListLinks.ID)
		s.getHealer(1).ReportDamage(disk, key, record.Record{Kind: record.KindObject, Version: record.Version{Counter: 1, WriteID: ids[0]}})
		time.Sleep(time.Second)
		if actual := listCount.Load(); actual != int32(len(ids)) {
			t.Fatalf("expected %d listings of links, actual %d", len(ids), actual)
		}
	})
}
