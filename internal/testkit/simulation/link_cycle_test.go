package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"a repair keeps one source of a linked file", "TestMoveFindsSourcesBehindACycleOfLinks", []sourceEdit{
		{"store/object/parent_source.go", "!slices.Contains(sources, link.Source)", "len(sources) == 0"},
	}},
	{"the link of a rebuild replaces the earlier links", "TestMoveFindsSourcesBehindACycleOfLinks", []sourceEdit{
		{"disk/links.go", "slices.Concat(previous.Files, addedLinks)", "addedLinks"},
	}},
	{"a cycle of links is never pruned", "TestCycleOfLinksIsPrunedWithItsTwins", []sourceEdit{
		{"disk/links.go", "hasTarget && hasHigherSource", "hasTarget && hasHigherSource && false"},
	}},
	{"a cycle of links is pruned while both twins have files", "TestDamageSpreadsInACycleOfLinks", []sourceEdit{
		{"disk/links.go", "hasBothEnds && len(sources) > 1", "hasBothEnds && false"},
	}},
})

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

// rebuildEntryFromHead deletes the shard file of entry on the disk at index, which is on m. The rebuild links that of the head.
func (s *linkScript) rebuildEntryFromHead(m *machine, index layout.DiskIndex, entry diskapi.Change) {
	set, _, head := s.readHead()
	disk, writeID := layout.DiskID{Set: set, Index: index}, entry.Record.Version.WriteID
	for _, path := range listShardFiles(m) {
		if strings.Contains(path, writeID.String()) {
			s.requireNoError(m.storage.Remove(path))
		}
	}
	gateway := s.getProcess(s.scenario.nodeCount)
	gateway.Heal.ReportDamage(disk, entry.Key, entry.Record)
	time.Sleep(5 * time.Second)
	reply, err := diskapi.ReadLinkSources.Call(s.ctx, gateway.Client.Transport, m.index, &diskapi.LinkSourcesRequest{Disk: disk, WriteIDs: []record.WriteID{writeID}})
	s.requireNoError(err)
	if !slices.ContainsFunc(reply.Links, func(link diskapi.FileLink) bool { return link.Source.WriteID == head.Version.WriteID }) {
		s.test.Fatalf("%v: expected a link from the entry to the head %v, actual %v", disk, head.Version.WriteID, reply.Links)
	}
}

// The old disks have the file only under the id of the first write, which is the source of the entry.
func TestMoveFindsSourcesBehindACycleOfLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// A replaced drive has only the reverse link. Without a replacement, every disk has both links.
	for _, replacesDrive := range []bool{true, false} {
		t.Run(fmt.Sprint("replacesDrive=", replacesDrive), func(t *testing.T) {
			runMoveScript(t, newLinkScenario(), func(move *moveScript) {
				s := newLinkScript(move.script, true)
				id := s.putVersion(linkedKey, s.content)
				move.startFullMove()
				s.waitUntil("the switch is decided", func() bool { return len(s.observeTable().Handoffs) > 0 })
				move.waitUntilChildrenVote()
				s.removeVersion(s.deleteKey(linkedKey))
				time.Sleep(time.Second)
				set, key, _ := s.readHead()
				entryKey := record.GetEntryKey(key, id)
				entry, err := s.getObjects().ReadRecord(s.ctx, set, entryKey)
				s.requireNoError(err)
				rebuiltDisks := s.layout.AllDisks()
				if replacesDrive {
					rebuiltDisks = layout.DiskMask(0).With(0)
					replaced := s.machines[s.layout.GetNode(layout.DiskID{Set: set})]
					s.crash(replaced)
					s.emptyDisks(replaced)
					s.start(replaced)
					s.waitUntilReady(replaced)
				}
				for index := range rebuiltDisks.All() {
					node := s.layout.GetNode(layout.DiskID{Set: set, Index: index})
					s.rebuildEntryFromHead(s.machines[node], index, diskapi.Change{Key: entryKey, Record: entry.Record})
				}
				s.corruptShard(s.machines[5:7]...)
				if len(s.observeTable().Handoffs) == 0 {
					t.Fatal("expected a running verification")
				}
				s.waitLongUntil("the handoff has ended", func() bool { return len(s.observeTable().Handoffs) == 0 })
				s.waitUntilMoved()
				s.requireVersionWithout(id, append(slices.Clone(s.machines[:4]), s.machines[7])...)
			})
		})
	}
}

func TestCycleOfLinksIsPrunedWithItsTwins(t *testing.T) {
	t.Parallel()
	for name, dropTwins := range map[string]func(*linkScript, record.VersionID){
		"both twins are removed":         (*linkScript).removeVersion,
		"an archival replaces the twins": func(s *linkScript, _ record.VersionID) { s.deleteKey(linkedKey) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newLinkScenario(), func(script *script) {
				s := newLinkScript(script, true)
				id, _, entry := s.promoteVersion()
				s.rebuildEntryFromHead(s.machines[0], 0, entry)
				dropTwins(s, id)
				time.Sleep(6 * time.Minute)
				if actual := s.countLinks(); actual != 0 {
					t.Errorf("expected no link, actual %d", actual)
				}
			})
		})
	}
}

// A mark of either twin reaches the other, also after the pruning has run.
func TestDamageSpreadsInACycleOfLinks(t *testing.T) {
	t.Parallel()
	for _, marksHead := range []bool{false, true} {
		runScript(t, newLinkScenario(), func(script *script) {
			s := newLinkScript(script, true)
			_, other, marked := s.promoteVersion()
			if s.rebuildEntryFromHead(s.machines[0], 0, marked); marksHead {
				marked, other = other, marked
			}
			time.Sleep(6 * time.Minute)
			disks := s.getProcess(0).Disks
			_, err := disks.MarkPayloadMissing(s.ctx, layout.DiskID{}, marked.Key, marked.Record.Version.WriteID)
			s.requireNoError(err)
			isMissing, err := disks.IsPayloadMissing(s.ctx, layout.DiskID{}, other.Record.Version.WriteID)
			if s.requireNoError(err); !isMissing {
				t.Errorf("marksHead=%t: expected the other twin to be marked as missing", marksHead)
			}
		})
	}
}
