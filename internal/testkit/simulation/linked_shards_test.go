package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that a linked shard file is as verified, and as repairable, as its source (I18).

const (
	// linkedKey sorts after the fillerCount objects that slow a pass down.
	linkedKey   = "z"
	fillerCount = 100
	// slowScrubRate lets a pass verify one small object a second.
	slowScrubRate = 8 * config.KiB
)

var _ = registerMutations([]mutation{
	{"a pass ignores linked files", "TestScrubCoversLinkedShards", []sourceEdit{
		{"store/heal/links.go", "if err := visit(newLinkedChange(write)); err != nil {", "if err := error(nil); err != nil {"},
	}},
	{"a check ends at a dropped payload", "TestReportedDamageFollowsLinks", []sourceEdit{
		{"store/heal/rebuild.go", "[]record.WriteID{held.Version.WriteID}, throttle)", "nil, throttle)"},
	}},
	{"a mark does not reach linked files", "TestMarkOfDamageReachesLinkedShards", []sourceEdit{
		{"disk/repair.go", "return b.markLinksMissing(writeID)", "return nil"},
	}},
	{"a linked file has no source on the old disks", "TestMoveRebuildsLinkedShardsFromTheOldDisks", []sourceEdit{
		{"store/object/parent_source.go", "len(files) > 1 && errors.Is(err, diskapi.ErrNoPayload)", "false"},
	}},
})

// linkScript has linkedKey in a bucket whose entries sort before its heads, so that an archival moves files behind a cursor.
type linkScript struct {
	*script
	ctx        context.Context
	bucketName string
	bucketID   record.BucketID
	content    []byte
}

func newLinkScenario() scenario {
	s := newQuietScenario(topology3Plus1)
	s.settings.Maintenance.ScrubBytesPerSecond = slowScrubRate
	return s
}

func newLinkScript(s *script, sortsEntriesFirst bool) *linkScript {
	driver := &linkScript{script: s, ctx: context.Background(), content: s.newContentOfSize(shardFileObjectSize)}
	gateway := s.getProcess(s.scenario.nodeCount)
	for index := 0; driver.bucketName == ""; index++ {
		name := fmt.Sprint("linked", index)
		s.requireNoError(gateway.Buckets.Create(driver.ctx, name))
		created, err := gateway.Buckets.Get(driver.ctx, name)
		if s.requireNoError(err); (record.GetEntryBucket(created.ID) < created.ID) == sortsEntriesFirst {
			driver.bucketName, driver.bucketID = name, created.ID
		}
	}
	s.requireNoError(gateway.Objects.EnableVersioning(driver.ctx, driver.bucketName))
	// The fillers are between the entries and the head of linkedKey in either order of the buckets.
	for index := range fillerCount {
		key := fmt.Sprint("filler", index)
		driver.putVersion(key, []byte("text"))
		if !sortsEntriesFirst {
			driver.deleteKey(key)
		}
	}
	return driver
}

func (s *linkScript) getObjects() *object.Store { return s.getProcess(s.scenario.nodeCount).Objects }

func (s *linkScript) putVersion(key string, content []byte) record.VersionID {
	info, err := s.getObjects().Put(s.ctx, s.bucketName, key, nil, object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))})
	s.requireNoError(err)
	return info.VersionID
}

func (s *linkScript) deleteKey(key string) record.VersionID {
	marker, err := s.getObjects().DeleteObject(s.ctx, s.bucketName, key, nil)
	s.requireNoError(err)
	return marker
}

func (s *linkScript) removeVersion(id record.VersionID) {
	s.requireNoError(s.getObjects().RemoveVersion(s.ctx, s.bucketName, linkedKey, id, object.Removal{}))
}

func (s *linkScript) readHead() (layout.SetIndex, record.Key, record.Record) {
	key, set := record.NewKey(record.SpaceObject, s.bucketID, linkedKey), record.LocateObject(s.layout, s.bucketID, linkedKey)
	read, err := s.getObjects().ReadRecord(s.ctx, set, key)
	s.requireNoError(err)
	return set, key, read.Record
}

// corruptShard flips a bit in the newest shard file of each of machines.
func (s *linkScript) corruptShard(machines ...*machine) {
	time.Sleep(time.Second)
	for _, m := range machines {
		newest := slices.MaxFunc(listShardFiles(m), func(a, b string) int { return strings.Compare(m.storage.PathBase(a), m.storage.PathBase(b)) })
		_, err := flipRandomBit(m.storage, newest, s.random)
		s.requireNoError(err)
	}
}

// corruptInlineShard flips a bit in the shard that each of machines has of stored.
func (s *linkScript) corruptInlineShard(stored diskapi.Change, machines ...*machine) {
	transport, writeID := s.getProcess(s.scenario.nodeCount).Client.Transport, stored.Record.Version.WriteID
	for _, m := range machines {
		id := layout.DiskID{Index: layout.DiskIndex(m.index)}
		payload, err := diskapi.ReadPayload.Call(s.ctx, transport, m.index, &diskapi.ReadPayloadRequest{Disk: id, WriteID: writeID})
		s.requireNoError(err)
		payload.Shard[0] ^= 1
		_, err = diskapi.StorePayload.Call(s.ctx, transport, m.index, &diskapi.PrepareRequest{Disk: id, Key: stored.Key, WriteID: writeID, Payload: *payload})
		s.requireNoError(err)
	}
}

func (s *linkScript) openVersion(id record.VersionID) (*object.Reader, error) {
	return s.getObjects().GetVersion(s.ctx, s.bucketName, linkedKey, &id, func(info *object.Info) (object.Range, error) {
		return object.Range{Length: info.Size}, nil
	})
}

// requireVersionWithout reads the version id while absent is down.
func (s *linkScript) requireVersionWithout(id record.VersionID, absent ...*machine) {
	s.test.Helper()
	s.crashMachines(absent...)
	var content []byte
	reader, err := s.openVersion(id)
	if err == nil {
		defer reader.Close()
		content, err = io.ReadAll(reader)
	}
	if err != nil || !bytes.Equal(content, s.content) {
		s.test.Fatalf("version %v: read %d of %d bytes, error=%v", id, len(content), len(s.content), err)
	}
}

// linkOperation gives the shard files of linkedKey to another record.
type linkOperation struct {
	name              string
	sortsEntriesFirst bool
	// prepare writes the files. link returns the version that has them afterwards.
	prepare func(*linkScript) (link func() record.VersionID)
}

func prepareHead(link func(*linkScript)) func(*linkScript) func() record.VersionID {
	return func(s *linkScript) func() record.VersionID {
		id := s.putVersion(linkedKey, s.content)
		return func() record.VersionID { link(s); return id }
	}
}

func listLinkOperations() []linkOperation {
	return []linkOperation{
		{"overwrite", true, prepareHead(func(s *linkScript) { s.putVersion(linkedKey, []byte("next")) })},
		{"delete", true, prepareHead(func(s *linkScript) { s.deleteKey(linkedKey) })},
		{"chain", true, prepareHead(func(s *linkScript) {
			for range 3 {
				s.removeVersion(s.deleteKey(linkedKey))
			}
			s.deleteKey(linkedKey)
		})},
		{"reproposal", true, prepareHead(func(s *linkScript) {
			set, key, head := s.readHead()
			s.requireNoError(s.getProcess(s.scenario.nodeCount).Client.ReencodeObject(s.ctx, quorum.Target{Set: set, Key: key}, &head))
		})},
		{"promotion", false, func(s *linkScript) func() record.VersionID {
			id, marker := s.putVersion(linkedKey, s.content), s.deleteKey(linkedKey)
			return func() record.VersionID { s.removeVersion(marker); return id }
		}},
		{"completion", true, func(s *linkScript) func() record.VersionID {
			uploadID, err := s.getObjects().CreateUpload(s.ctx, s.bucketName, linkedKey, object.UploadOptions{})
			s.requireNoError(err)
			part, err := s.getObjects().PutPart(s.ctx, s.bucketName, linkedKey, uploadID, 1, object.Body{Reader: bytes.NewReader(s.content), Size: int64(len(s.content))})
			s.requireNoError(err)
			return func() record.VersionID {
				info, err := s.getObjects().CompleteUpload(s.ctx, s.bucketName, linkedKey, uploadID, object.Completion{Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag}}})
				s.requireNoError(err)
				return info.VersionID
			}
		}},
	}
}

func runLinkOperations(t *testing.T, body func(t *testing.T, operation linkOperation, restarts bool)) {
	for _, operation := range listLinkOperations() {
		t.Run(operation.name, func(t *testing.T) { body(t, operation, false) })
		if operation.name == "chain" {
			t.Run("chain and restart", func(t *testing.T) { body(t, operation, true) })
		}
	}
}

// restartLater restarts machines once their passes have saved their progress, and the sources of links have no files.
func (s *linkScript) restartLater(machines ...*machine) {
	time.Sleep(70 * time.Second)
	for _, m := range machines {
		s.kill(m)
		s.start(m)
	}
	s.waitUntilReady(machines...)
}

// waitLongUntil is waitUntil for passes at slowScrubRate.
func (s *linkScript) waitLongUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(20 * time.Minute); !condition() && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	s.waitUntil(description, condition)
}

func (s *linkScript) isScrubbing() bool { return s.getProcess(0).Heal.GetStatus()[0].Scrub.IsRunning }

func TestScrubCoversLinkedShards(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runLinkOperations(t, func(t *testing.T, operation linkOperation, restarts bool) {
		runScript(t, newLinkScenario(), func(script *script) {
			s := newLinkScript(script, operation.sortsEntriesFirst)
			link := operation.prepare(s)
			s.corruptShard(s.machines[0])
			s.requireNoError(s.getProcess(0).Heal.StartScrub(s.ctx, layout.DiskID{}))
			time.Sleep(20 * time.Second)
			id := link()
			if restarts {
				s.restartLater(s.machines[0])
			}
			time.Sleep(time.Second)
			if !s.isScrubbing() {
				t.Fatal("expected a running scrub")
			}
			s.waitLongUntil("the scrub has ended", func() bool { return !s.isScrubbing() })
			s.waitUntilReady(s.machines...)
			s.requireVersionWithout(id, s.machines[1])
		})
	})
}

func TestMoveRebuildsLinkedShardsFromTheOldDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runLinkOperations(t, func(t *testing.T, operation linkOperation, restarts bool) {
		runMoveScript(t, newLinkScenario(), func(move *moveScript) {
			s := newLinkScript(move.script, operation.sortsEntriesFirst)
			link := operation.prepare(s)
			move.startFullMove()
			s.waitUntil("the switch is decided", func() bool { return len(s.observeTable().Handoffs) > 0 })
			move.waitUntilChildrenVote()
			s.corruptShard(s.machines[5:7]...)
			time.Sleep(30 * time.Second)
			id := link()
			if restarts {
				s.restartLater(s.machines[5:7]...)
			}
			if len(s.observeTable().Handoffs) == 0 {
				t.Fatal("expected a running verification")
			}
			s.waitLongUntil("the handoff has ended", func() bool { return len(s.observeTable().Handoffs) == 0 })
			s.waitUntilMoved()
			s.requireVersionWithout(id, append(slices.Clone(s.machines[:4]), s.machines[7])...)
		})
	})
}

// The report of a download arrives after its record has been replaced, as it does when the download is slow.
func TestReportedDamageFollowsLinks(t *testing.T) {
	t.Parallel()
	for _, operation := range listLinkOperations()[:4] {
		t.Run(operation.name, func(t *testing.T) {
			runScript(t, newLinkScenario(), func(script *script) {
				s := newLinkScript(script, true)
				link := operation.prepare(s)
				s.corruptShard(s.machines[0])
				s.setRules(matchAll(rpctest.Hold, diskapi.ReportDamage.ID))
				_, _, head := s.readHead()
				s.requireVersionWithout(record.GetVersionID(&head.Summary, 1))
				id := link()
				time.Sleep(time.Second)
				s.setRules()
				time.Sleep(5 * time.Second)
				s.waitUntilReady(s.machines...)
				s.requireVersionWithout(id, s.machines[1])
			})
		})
	}
}

// The damage is found between the archival and the commit of the next head, which ends the rebuild of the previous one.
func TestMarkOfDamageReachesLinkedShards(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		runScript(t, newLinkScenario(), func(script *script) {
			s := newLinkScript(script, true)
			id := s.putVersion(linkedKey, s.content)
			s.corruptShard(s.machines[0])
			_, key, head := s.readHead()
			dropRebuilds := matchAll(rpctest.Drop, diskapi.WriteSegment.ID)
			s.setRules(dropRebuilds, matchCommits(rpctest.Hold, func(_ rpctest.Envelope, request *diskapi.CommitRequest) bool { return request.Key == key }))
			waitForPut := startTask(func() bool { s.putVersion(linkedKey, []byte("next")); return true })
			time.Sleep(100 * time.Millisecond)
			s.getProcess(1).Heal.ReportDamage(layout.DiskID{}, key, head)
			time.Sleep(100 * time.Millisecond)
			s.setRules(dropRebuilds)
			if waitForPut(); restarts {
				s.crash(s.machines[0])
				s.start(s.machines[0])
			}
			s.setRules()
			s.waitUntilReady(s.machines...)
			s.requireVersionWithout(id, s.machines[1])
		})
	}
}

// An inline object is decoded from verified shards and encoded again, so its damage ends with its record.
func TestArchivalLeavesInlineDamageBehind(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		s.content = s.newContentOfSize(object.MaxInlineSize / 2)
		id := s.putVersion(linkedKey, s.content)
		time.Sleep(time.Second)
		_, key, head := s.readHead()
		s.corruptInlineShard(diskapi.Change{Key: key, Record: head}, s.machines[0])
		s.setRules(matchAll(rpctest.Drop, diskapi.ReportDamage.ID))
		s.deleteKey(linkedKey)
		time.Sleep(time.Second)
		s.requireVersionWithout(id, s.machines[1])
	})
}

func TestSearchForLostObjectsCoversLinkedShards(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		id := s.putVersion(linkedKey, s.content)
		s.corruptShard(s.machines[:3]...)
		s.setRules(matchAll(rpctest.Hold, diskapi.ReadSegment.ID))
		var report *heal.RecoveryReport
		waitForSearch := startTask(func() bool {
			var err error
			report, err = s.getProcess(0).Heal.CheckObjects(s.ctx, 0)
			return err == nil
		})
		time.Sleep(time.Second)
		s.deleteKey(linkedKey)
		s.setRules()
		if !waitForSearch() || len(report.Lost) != 1 || report.Lost[0].VersionID != id.String() {
			t.Fatalf("expected the loss of version %v, actual report %+v", id, report)
		}
	})
}

// countLinks returns the number of linked writes that the first disk has recorded.
func (s *linkScript) countLinks() int {
	reply, err := diskapi.ListLinks.Call(s.ctx, s.getProcess(1).Client.Transport, 0, &diskapi.LinksRequest{Limit: 100})
	s.requireNoError(err)
	return len(reply.Writes)
}

func TestLinksArePrunedOnceTheirSourcesHaveNoFiles(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		id := s.putVersion(linkedKey, s.content)
		download, err := s.openVersion(id)
		s.requireNoError(err)
		s.removeVersion(s.deleteKey(linkedKey))
		s.deleteKey(linkedKey)
		time.Sleep(3 * time.Minute)
		if count := s.countLinks(); count != 3 {
			t.Errorf("expected 3 links during the download of their first source, actual %d", count)
		}
		download.Close()
		time.Sleep(3 * time.Minute)
		if count := s.countLinks(); count != 0 {
			t.Errorf("expected no link, actual %d", count)
		}
	})
}

// A failed read, and a report that a restart has interrupted, leave only a write id.
func TestCheckByWriteIDFollowsLinks(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		id := s.putVersion(linkedKey, s.content)
		s.corruptShard(s.machines[0])
		_, _, head := s.readHead()
		s.deleteKey(linkedKey)
		time.Sleep(time.Second)
		s.requireNoError(s.getProcess(0).Disks.StoreDamageBacklog(s.ctx, layout.DiskID{}, []record.WriteID{head.Version.WriteID}))
		s.crash(s.machines[0])
		s.start(s.machines[0])
		s.waitUntilReady(s.machines...)
		s.requireVersionWithout(id, s.machines[1])
	})
}

func TestSearchForLostObjectsReportsCorruptShards(t *testing.T) {
	t.Parallel()
	runScript(t, newLinkScenario(), func(script *script) {
		s := newLinkScript(script, true)
		id := s.putVersion(linkedKey, s.content)
		s.corruptShard(s.machines[0])
		_, err := s.getProcess(1).Heal.CheckObjects(s.ctx, 0)
		s.requireNoError(err)
		time.Sleep(5 * time.Second)
		s.requireVersionWithout(id, s.machines[1])
	})
}
