package simulation

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check I11: within parity, a failed write never makes a key unreadable.

var _ = registerMutations([]mutation{
	{"a replaced disk is a witness", "TestConcurrentReplacementsKeepKeyReadable", []sourceEdit{
		{"store/heal/rebuild_prepares.go", "return !status.MayLackPrepares", "return true"},
	}},
	{"only tombstones raise the floor", "TestOldCopyDoesNotReviveAbortedWrite", []sourceEdit{
		{"store/heal/maintenance.go", " || status.State.Floor < floor", ""},
		{"disk/catch_up_state.go", "b.state.Floor < b.state.FloorTarget", "false"},
	}},
	{"orphan marks expire above the floor", "TestOldCopyDoesNotReviveAbortedWrite", []sourceEdit{
		{"disk/catch_up_state.go", "b.state.Floor < b.state.FloorTarget", "false"},
	}},
	{"a restart drops a write that won despite its abort", "TestCopyThatReturnsDuringAnAbort", []sourceEdit{
		{"store/heal/catchup_copy.go", "holders.Count() > c.client.layout.Parity()", "false"},
		{"store/heal/catchup_copy.go", "!c.registered.byDisk[index].WasSuperseded", "false"},
	}},
	{"a catch-up ignores the count of an aborted write's holders", "TestBlankDiskCopiesAWriteThatWonDuringItsAbort", []sourceEdit{
		{"store/heal/catchup_copy.go", "holders.Count() > c.client.layout.Parity()", "false"},
	}},
	{"a recent copy counts as restarted", "TestRecentCopyWaitsForTheAbsentDisk", []sourceEdit{
		{"disk/catch_up.go", "stamp != own.DirectoryStamp", "false"},
	}},
	{"a read logs the hole of a rebuild", "TestRebuildIsNotReportedAsCorruption", []sourceEdit{
		{"store/object/shard_source.go", "s.avoided.Or(1 << result.disk)", `if errors.Is(err, erasure.ErrCorrupt) { s.store.options.Logger.Warn("corrupt shard") }`},
	}},
	{"a scrub logs the hole of a rebuild", "TestRebuildIsNotReportedAsCorruption", []sourceEdit{
		{"disk/repair.go", "isMarked = !wasMissing", "isMarked = !wasMissing || true"},
		{"store/heal/rebuild.go", "isMissing || err != nil", "isMissing && err != nil"},
	}},
	{"a restarted disk waits for undecided writes", "TestRestartedNodeIsReadyWhileParityDisksAreDown", []sourceEdit{
		{"store/heal/rebuild_prepares.go", "&& !own.HasLostState", "&& false"},
	}},
})

// runForPayloadKinds runs test with an object of N - P data shards that is stored inline, and with one in shard files.
func runForPayloadKinds(t *testing.T, settings scenario, test func(s *script, content []byte)) {
	for name, size := range map[string]int{"inline": 100 << 10, "shard files": shardFileObjectSize} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, func(s *script) { test(s, bytes.Repeat([]byte{1}, size)) })
		})
	}
}

func deliverCommitsOnlyTo(node layout.NodeIndex) rule {
	return matchRequests(rpctest.Drop, diskapi.Commit.ID, func(e rpctest.Envelope) bool { return e.To != node })
}

// commitOnNodeAndCrash leaves an overwrite of scriptKey that all disks have prepared, and only a crashed one has committed.
func (s *script) commitOnNodeAndCrash(node layout.NodeIndex, content []byte) {
	s.setRules(deliverCommitsOnlyTo(node))
	s.tolerant.putContent(scriptKey, content)
	s.crash(s.machines[node])
	s.setRules()
}

// destroyDisks stops the machines and empties their disks.
func (c *cluster) destroyDisks(machines ...*machine) {
	for _, m := range machines {
		c.crash(m)
		c.emptyDisks(m)
	}
}

// At most 3 of 16 disks lack data at any time, and the second replacement waits for readiness.
func TestConcurrentReplacementsKeepKeyReadable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	hardware := topology{nodeCount: 16, disksPerNode: 1, setSize: 16, parity: 4}
	runForPayloadKinds(t, newQuietScenario(hardware), func(s *script, content []byte) {
		s.commitOnNodeAndCrash(15, content)
		// The held requests order the crash of node 14 between the catch-ups and the rebuild of the prepares.
		s.setRules(matchRequests(rpctest.Hold, diskapi.ListOrphans.ID, func(e rpctest.Envelope) bool { return e.From < 3 }))
		s.destroyDisks(s.machines[:3]...)
		for node := range 3 {
			s.start(s.machines[node])
			s.waitUntilVoting(node)
		}
		s.crash(s.machines[14])
		s.setRules()
		time.Sleep(15 * time.Second)
		s.start(s.machines[14])
		s.waitUntilReady(s.machines[:15]...)
		s.destroyDisks(s.machines[5:7]...)
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.strict.getObject(scriptKey)
	})
}

// The copy of disk 0 holds a failed write that the set aborted more than a day before the restore.
func TestOldCopyDoesNotReviveAbortedWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, purgeInterval := range []time.Duration{time.Minute, time.Hour} {
		settings := newQuietScenario(topology3Plus1)
		settings.settings.Maintenance.PurgeInterval = purgeInterval
		t.Run(fmt.Sprint("purgeInterval=", purgeInterval), func(t *testing.T) {
			runForPayloadKinds(t, settings, func(s *script, content []byte) {
				s.setRules(dropWriteBacks(), deliverCommitsOnlyTo(0))
				s.tolerant.putContent(scriptKey, content)
				backup := s.backUp(0)
				s.replaceAndHeal(0, nil)
				s.setRules()
				time.Sleep(3 * time.Minute)
				for _, m := range s.getStorageMachines() {
					m.clockOffset.Store(int64(25 * time.Hour))
				}
				time.Sleep(2 * time.Minute)
				if hasMark := s.inspectDisk(1).OrphanMarkDigest != 0; hasMark && purgeInterval == time.Minute {
					s.test.Error("the orphan mark has not expired")
				}
				s.replaceAndHeal(0, backup)
				time.Sleep(10 * time.Second)
				s.readFromEveryQuorum()
			})
		})
	}
}

// restoreDuringAnAbort lets the abort of a failed write reach only disk 1. Disk 3 is then restored with the write's
// record, and catches up under rules and without disk 1, so the write wins. The result keeps the abort from the other disks.
func (s *script) restoreDuringAnAbort(content []byte, rules ...rule) (dropAborts rule) {
	s.setRules(dropWriteBacks(), deliverCommitsOnlyTo(3))
	s.tolerant.putContent(scriptKey, content)
	backup := s.backUp(3)
	s.replaceAndHeal(3, nil)
	dropAborts = matchRequests(rpctest.Drop, diskapi.Advance.ID, func(e rpctest.Envelope) bool {
		var request diskapi.AdvanceRequest
		_, err := request.UnmarshalMsg(e.Payload)
		return err == nil && e.To != 1 && len(request.OrphanMarks) != 0 && request.OrphanMarks[0].IsAborted
	})
	s.setRules(dropAborts)
	s.waitUntil("disk 1 has aborted the write", func() bool { return s.inspectDisk(1).FloorTarget != 0 })
	s.setRules(append(rules, dropAborts, isolateNodes(1))...)
	s.replaceDisk(3, backup)
	s.waitUntilVoting(3)
	return dropAborts
}

// A write that has won during its abort must survive the spread of the abort and a restart of the whole set.
func TestCopyThatReturnsDuringAnAbort(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newQuietScenario(topology3Plus1), func(s *script, content []byte) {
		s.restoreDuringAnAbort(content)
		s.strict.getObject(scriptKey)
		s.setRules()
		s.waitUntilReady(s.machines...)
		for _, m := range s.getStorageMachines() {
			s.crash(m)
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// After a restart of the whole set, blank disk 0 catches up first. No source votes, so only their count shows that the write has won (I5).
func TestBlankDiskCopiesAWriteThatWonDuringItsAbort(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		content := []byte("won during its abort")
		s.restoreDuringAnAbort(content)
		s.strict.getObject(scriptKey)
		s.setRules()
		s.waitUntilReady(s.machines...)
		owner, err := s.getProcess(4).Buckets.Get(context.Background(), mainBucket)
		s.requireNoError(err)
		s.crashMachines(s.getStorageMachines()...)
		s.emptyDisks(s.machines[0])
		s.setRules(dropWriteBacks(), matchRequests(rpctest.Hold, diskapi.Register.ID, func(e rpctest.Envelope) bool { return e.From != 0 }))
		s.startAll()
		s.waitUntilVoting(0)
		request := &diskapi.ReadRequest{Key: record.NewKey(record.SpaceObject, owner.ID, scriptKey)}
		reply, err := diskapi.Read.Call(context.Background(), s.getProcess(4).Client.Transport, 0, request)
		if s.requireNoError(err); reply.Record.Size != int64(len(content)) {
			s.test.Errorf("disk 0 votes without the version that a client has read: expected size %d, actual %d", len(content), reply.Record.Size)
		}
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// The copy of disk 0 is so recent that no peer's cursor reveals it, and lacks only the shard of the failed write.
func TestRecentCopyWaitsForTheAbsentDisk(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newQuietScenario(topology3Plus1), func(s *script, content []byte) {
		time.Sleep(10 * time.Second)
		backup := s.backUp(0)
		s.commitOnNodeAndCrash(3, content)
		s.replaceDisk(0, backup)
		s.waitUntilVoting(0)
		if time.Sleep(30 * time.Second); s.machines[0].isReady() {
			s.test.Error("node 0 is ready without its shard")
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.replaceAndHeal(1, nil)
		s.readFromEveryQuorum()
	})
}

// Disk 0 never received a write that the other disks have prepared, which it cannot prove while disk 3 is down.
func TestRestartedNodeIsReadyWhileParityDisksAreDown(t *testing.T) {
	t.Parallel()
	runForPayloadKinds(t, newQuietScenario(topology3Plus1), func(s *script, content []byte) {
		s.setRules(isolateNodes(0))
		s.tolerant.timeout = 20 * time.Millisecond
		s.tolerant.putContent(scriptKey, content)
		s.crash(s.machines[3])
		s.crash(s.machines[0])
		s.setRules()
		s.start(s.machines[0])
		s.waitUntilReady(s.machines[0])
		s.strict.getObject(scriptKey)
		s.startAll()
		s.waitUntil("disk 0 has every prepare", func() bool { return !s.inspectDisk(0).MayLackPrepares })
	})
}

func (s *script) hasLogLine(substring string) bool { return s.trace.findLine(substring) != "" }

// A read and a scrub meet the hole in a shard file whose rebuild has written only its later blocks.
func TestRebuildIsNotReportedAsCorruption(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.strict.putContent(scriptKey, bytes.Repeat([]byte{1}, 4<<20))
		var hasLaterBlocks atomic.Bool
		// Only the stripes that the node decodes itself are written concurrently.
		dropDecodings := matchRequests(rpctest.Drop, diskapi.DecodeBlock.ID, func(rpctest.Envelope) bool { return true })
		s.setRules(dropDecodings, matchRequests(rpctest.Hold, diskapi.WriteSegment.ID, func(e rpctest.Envelope) bool {
			var request diskapi.WriteSegmentRequest
			_, err := request.UnmarshalMsg(e.Payload)
			if err == nil && request.Offset > 0 {
				hasLaterBlocks.Store(true)
			}
			return err == nil && request.Offset == 0
		}))
		s.replaceDisk(0, nil)
		s.waitUntilVoting(0)
		time.Sleep(diskapi.DecodeBlock.Timeout + 3*time.Second)
		if !hasLaterBlocks.Load() {
			s.test.Error("the rebuild wrote no later block, so the shard file has no hole")
		}
		s.requireNoError(s.machines[0].process.Load().Heal.StartScrub(s.test.Context(), layout.DiskID{}))
		s.strict.getObject(scriptKey)
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
		if s.hasLogLine("corrupt shard") || s.hasLogLine("payload is damaged") {
			s.test.Error("the rebuild was logged as damage")
		}
	})
}

// Disks 0 and 1 are restored from before a write that disk 3 missed, and disk 2 is down (I12).
func TestOlderCopiesFormNoQuorum(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		first, second := s.backUp(0), s.backUp(1)
		s.strict.putObject("other")
		time.Sleep(5 * time.Second)
		s.crash(s.machines[3])
		s.strict.putContent(scriptKey, []byte("acknowledged"))
		s.strict.deleteObject(scriptKey)
		for _, m := range s.machines[:3] {
			s.crash(m)
		}
		s.restore(s.machines[0], first)
		s.restore(s.machines[1], second)
		for _, node := range []int{0, 1, 3} {
			s.start(s.machines[node])
		}
		time.Sleep(10 * time.Second)
		if _, err := s.machines[4].process.Load().Objects.Head(context.Background(), mainBucket, scriptKey); err == nil {
			s.test.Error("the older copies served a deleted object")
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}
