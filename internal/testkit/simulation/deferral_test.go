package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/slowtest"
)

// In these tests a set restarts while its coordinator is behind, so that its disks defer their backlog (I5).

var deferralSeedCount = flag.Uint64("deferral-seeds", 6, "number of schedules of TestDeferralSeeds")

var _ = registerMutations([]mutation{
	{"a deferral starts at the current heads", "TestDeferralCopiesWhatWasLoggedAfterASnapshot", []sourceEdit{
		{"store/heal/catchup_deferral.go", "head := c.registered.byDisk[c.id.Index].PeerHeads[index]", "head := c.registered.byDisk[index].Head"},
	}},
	{"a stored head is no evidence of a rollback", "TestRollbackBehindAStoredHeadDefersNothing", []sourceEdit{
		{"disk/catch_up.go", "b.lacksSyncedEntry(peer.PeerHeads[id.Index])", "false"},
	}},
	{"a deferral advances the sync cursors", "TestDeferredBacklogIsCopiedBeforeAnyPurge", []sourceEdit{
		{"store/heal/catchup_deferral.go", "c.cursors = c.own.SyncCursors", ""},
	}},
	{"a known older copy defers its backlog", "TestOlderCopyDefersNothing", []sourceEdit{
		{"store/heal/catchup.go", "!isRolledBack(own) &&", ""},
	}},
	{"a checkpoint lowers a cursor", "TestCheckpointLowersNoCursor", []sourceEdit{
		{"disk/catch_up_state.go", "cursor.Sequence < stored[index].Sequence", "false"},
	}},
})

// TestDeferralSeeds runs random schedules in which checkpoints are lost, and all nodes often lose power. Only the scaled build defers such small backlogs.
func TestDeferralSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runSeeds(t, *deferralSeedCount, func(seed uint64) scenario {
		s := drawScenario(seed)
		s.focusFaults("crash-all", "crash-all", "crash", "restore", "restore", "wipe", "partition", "partial-commits", "partial-commits", "retire-command")
		s.faults = append(s.faults, faultKind{"lost-checkpoints", (*injector).dropCheckpoints})
		s.duration, s.faultInterval, s.requestInterval = 20*time.Second, 1500*time.Millisecond, 300*time.Millisecond
		return s
	})
}

func (i *injector) dropCheckpoints(*machine) {
	filterIndex := len(i.filters)
	i.filters = append(i.filters, dropAdvances(isCheckpoint))
	i.trace.addEvent("drop checkpoints")
	i.applyFilters()
	i.scheduleRepair(func() {
		i.trace.addEvent("stop dropping checkpoints")
		i.filters[filterIndex] = nil
		i.applyFilters()
	})
}

func isCheckpoint(request *diskapi.AdvanceRequest) bool { return len(request.SyncCursors) != 0 }

func dropAdvances(isMatch func(*diskapi.AdvanceRequest) bool) rule {
	return matchRequests(rpctest.Drop, diskapi.Advance.ID, func(envelope rpctest.Envelope) bool {
		var request diskapi.AdvanceRequest
		_, err := request.UnmarshalMsg(envelope.Payload)
		return err == nil && isMatch(&request)
	})
}

// dropRepairs lets only the gateway write records back.
func dropRepairs() rule {
	return matchRequests(rpctest.Drop, diskapi.WriteBack.ID, func(envelope rpctest.Envelope) bool { return envelope.From != 4 })
}

// newUnlistedKey returns a key in a bucket that no client uses.
func newUnlistedKey(name string) record.Key { return record.NewKey(record.SpaceObject, 1, name) }

func (s *script) newValueRecord() record.Record {
	counter := record.RoundUpCounter(s.inspectDisk(2).State.Highest + 1)
	return record.Record{Kind: record.KindValue, Version: record.Version{Counter: counter, WriteID: record.NewWriteID(time.Now())}}
}

// storeOnDisks stores one record under each of keys, in one log entry of each of nodes.
func (s *script) storeOnDisks(stored record.Record, keys []record.Key, nodes ...int) {
	for _, node := range nodes {
		request := &diskapi.WriteBackRequest{Disk: layout.DiskID{Index: layout.DiskIndex(node)}}
		for _, key := range keys {
			request.Items = append(request.Items, diskapi.WriteBackItem{Key: key, Record: stored, HolderBoots: s.inspectDisk(node).State.KnownBoots})
		}
		reply, err := diskapi.WriteBack.Call(s.test.Context(), s.getProcess(4).Client.Transport, layout.NodeIndex(node), request)
		if s.requireNoError(err); slices.Contains(reply.IsAccepted, false) {
			s.test.Fatalf("disk %d has refused a record", node)
		}
	}
}

// writeBacklog stores pageCount pages of a catch-up on all disks, and waits until they have stored each other's heads.
func (s *script) writeBacklog(pageCount int) {
	for page := range pageCount {
		s.storeOnDisks(s.newValueRecord(), newPageKeys(page), 0, 1, 2, 3)
	}
	for range 40 {
		s.storeOnDisks(s.newValueRecord(), []record.Key{newUnlistedKey("filler")}, 0, 1, 2, 3)
	}
	time.Sleep(2 * time.Second)
}

// stallCoordinator stops checkpoints and repairs, and then writes a backlog.
func (s *script) stallCoordinator() {
	time.Sleep(5 * time.Second)
	s.setRules(dropAdvances(isCheckpoint), dropRepairs())
	s.writeBacklog(3)
}

// restartSet cuts the power of all disks, puts snapshots in place of the first ones, and waits until all vote.
func (s *script) restartSet(snapshots ...*vfs.MemFS) {
	for node, m := range s.getStorageMachines() {
		if s.crash(m); node < len(snapshots) {
			m.storage = snapshots[node]
		}
	}
	s.startAll()
	for node := range s.getStorageMachines() {
		s.waitUntilVoting(node)
	}
}

func (s *script) expectRecordOnDisks(key record.Key, expected record.Record, nodes ...int) {
	s.test.Helper()
	for _, node := range nodes {
		request := &diskapi.ReadRequest{Disk: layout.DiskID{Index: layout.DiskIndex(node)}, Key: key, Detail: diskapi.DetailRecord}
		reply, err := diskapi.Read.Call(s.test.Context(), s.getProcess(4).Client.Transport, layout.NodeIndex(node), request)
		if s.requireNoError(err); reply.Record.Version != expected.Version {
			s.test.Errorf("disk %d: expected version %v of %v, actual %v", node, expected.Version, key, reply.Record.Version)
		}
	}
}

func (s *script) expectDeferralCount(expected int) {
	s.test.Helper()
	if actual := s.trace.countLines("method=deferred"); actual != expected {
		s.test.Errorf("expected %d catch-ups that defer their backlog, actual %d", expected, actual)
	}
}

// No disk has stored a head or cursor beyond the snapshots, so nothing reveals the rollback.
func TestDeferralCopiesWhatWasLoggedAfterASnapshot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.stallCoordinator()
		snapshots, key, written := []*vfs.MemFS{s.backUp(0), s.backUp(1)}, newUnlistedKey("key"), s.newValueRecord()
		s.storeOnDisks(written, []record.Key{key}, 0, 1, 2)
		s.restartSet(snapshots...)
		s.expectDeferralCount(4)
		s.expectRecordOnDisks(key, written, 0, 1)
	})
}

// Disk 2 has logged the write before the heads in the snapshots, so a deferral would skip it.
func TestRollbackBehindAStoredHeadDefersNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.stallCoordinator()
		key, written := newUnlistedKey("key"), s.newValueRecord()
		s.storeOnDisks(written, []record.Key{key}, 2)
		s.writeBacklog(0)
		snapshots := []*vfs.MemFS{s.backUp(0), s.backUp(1)}
		s.storeOnDisks(written, []record.Key{key}, 0, 1)
		s.writeBacklog(0)
		s.restartSet(snapshots...)
		s.expectDeferralCount(0)
		s.expectRecordOnDisks(key, written, 0, 1)
	})
}

// Only its sync mark reveals the rollback of disk 0.
func TestOlderCopyDefersNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newMarkingScenario(), func(s *script) {
		s.stallCoordinator()
		key, written := newUnlistedKey("key"), s.newValueRecord()
		s.storeOnDisks(written, []record.Key{key}, 1, 2)
		s.writeBacklog(0)
		snapshot := s.backUp(0)
		s.storeOnDisks(written, []record.Key{key}, 0)
		time.Sleep(20 * time.Millisecond)
		s.restartSet(snapshot)
		s.expectDeferralCount(3)
		s.expectRecordOnDisks(key, written, 0)
	})
}

// Disk 3 has missed a write in the backlog. A purge before it has that would make its absence win.
func TestDeferredBacklogIsCopiedBeforeAnyPurge(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScript(t, newPurgingScenario(), func(s *script) {
		s.stallCoordinator()
		key, written := newUnlistedKey("key"), s.newValueRecord()
		s.storeOnDisks(written, []record.Key{key}, 0, 1, 2)
		s.writeBacklog(0)
		s.restartSet()
		s.expectDeferralCount(4)
		s.setRules(dropRepairs())
		if time.Sleep(10 * time.Second); s.machines[3].isReady() || s.inspectDisk(3).State.Floor >= written.Version.Counter {
			s.test.Errorf("expected neither readiness nor a purge, actual isReady=%t, floor=%d", s.machines[3].isReady(), s.inspectDisk(3).State.Floor)
		}
		s.setRules()
		s.waitUntilReady(s.machines...)
		s.purgeTombstones()
		s.expectRecordOnDisks(key, written, 0, 1, 2, 3)
	})
}

// The session of a disk that returns from a partition starts at its old cursors.
func TestCheckpointLowersNoCursor(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		time.Sleep(5 * time.Second)
		earlier := s.inspectDisk(2)
		s.strict.putObject(scriptKey)
		time.Sleep(5 * time.Second)
		expected := s.inspectDisk(2).SyncCursors
		request := &diskapi.AdvanceRequest{
			Disk: layout.DiskID{Index: 2}, BootID: earlier.Head.BootID, KnownBoots: earlier.State.KnownBoots, SyncCursors: earlier.SyncCursors,
		}
		status, err := diskapi.Advance.Call(s.test.Context(), s.getProcess(4).Client.Transport, 2, request)
		if s.requireNoError(err); slices.Equal(expected, earlier.SyncCursors) || !slices.Equal(status.SyncCursors, expected) {
			s.test.Errorf("expected that the cursors stay at %v after a checkpoint of %v, actual %v", expected, earlier.SyncCursors, status.SyncCursors)
		}
	})
}
