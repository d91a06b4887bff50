package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/identity"
)

const movedNode = 5

// changeHostAfterSplit returns the node's entry from before the change.
func (s *moveScript) changeHostAfterSplit(beforeChange func()) layout.Member {
	s.startSplit()
	s.waitUntilMoved()
	beforeChange()
	former := s.getPlacement(0).Nodes[movedNode]
	s.getProcess(movedNode).Tables.RecordHost(context.Background(), layout.Member{Host: "successor"})
	time.Sleep(time.Second)
	return former
}

// The former machine adopts the newest table before its drive is mounted.
func TestLateDriveOfAFormerMachineStaysOffline(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		var restoreMachines func()
		m := s.machines[movedNode]
		former := s.changeHostAfterSplit(func() { restoreMachines = s.backUpMachines(m) })
		s.crashMachines(m)
		restoreMachines()
		m.host = former.Host
		s.requireNoError(m.storage.Rename(m.paths[0], "/unmounted"))
		s.startAll()
		time.Sleep(5 * time.Second)
		s.requireNoError(m.storage.Rename("/unmounted", m.paths[0]))
		time.Sleep(20 * time.Second)
		s.expectError(s.getProcess(movedNode).Disks.DescribeDrive(0).Err, identity.ErrRefused)

		s.crashMachines(m)
		s.dropHeldMessages()
		s.setRules(isolateNodes(movedNode))
		s.startAll()
		if actual := s.getPlacement(movedNode).Nodes[movedNode].Host; actual != former.Host {
			t.Errorf("expected the host %q in the drive's table, actual %q", former.Host, actual)
		}
	})
}

func TestFormerHostNeedsAStoppedSuccessorAndHealthyQuorums(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		former, errRunning := s.changeHostAfterSplit(func() {}), errors.New("the successor runs")
		expectHost := func(successorErr error, expected string) {
			s.test.Helper()
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			err := s.getProcess(movedNode).Tables.RestoreHost(ctx, former, func(layout.Member) error { return successorErr })
			if actual := s.getPlacement(movedNode).Nodes[movedNode].Host; actual != expected || (err == nil) != (expected == former.Host) {
				s.test.Fatalf("expected the host %q, actual %q and error %v", expected, actual, err)
			}
		}
		expectHost(errRunning, "successor")
		// Only the set that holds no tables loses its quorum.
		s.crashMachines(s.machines[6:8]...)
		s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		expectHost(nil, "successor")
		s.startAll()
		s.waitUntilReady(s.machines...)
		// The same disks vote, but have yet to rebuild their shards.
		s.setRules(matchAll(rpctest.Drop, diskapi.ReadPayload.ID))
		for _, m := range s.machines[6:8] {
			s.destroyDisks(m)
			s.startAll()
			time.Sleep(10 * time.Second)
		}
		expectHost(nil, "successor")
		s.setRules()
		s.waitUntilReady(s.machines...)
		expectHost(nil, former.Host)
	})
}

// The table has no disk of the removed node any more, but a set without a quorum awaits the handoff of its disk.
func TestFormerHostNeedsHealthyQuorumsAfterASwitch(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		former := s.changeHostAfterSplit(func() {})
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.changeNodes(nil, s.machines[movedNode:movedNode+1])
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportState.ID))
		s.waitUntil("the node is only a source", func() bool { return len(s.getPlacement(movedNode).GetDisks(movedNode)) == 0 })
		s.crashMachines(s.machines[6])
		restoreHost := func() error {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			return s.getProcess(movedNode).Tables.RestoreHost(ctx, former, func(layout.Member) error { return nil })
		}
		if restoreHost() == nil {
			t.Error("the former host was restored while a set needed the successor's disk")
		}
		s.setRules()
		s.startAll()
		s.waitUntilMoved()
		s.requireNoError(restoreHost())
	})
}

// The node gets its first host again, which is still that in the table of its set's subdirectory.
func TestCurrentDriveServesUnderItsFirstHostAgain(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		m, former := s.machines[movedNode], s.changeHostAfterSplit(func() {})
		s.crashMachines(m)
		m.host = former.Host
		s.startAll()
		s.waitUntilReady(m)
	})
}

// The four machines have new hosts and empty drives, so the previous ones have the only copies of their set.
func TestMachinesWithBlankDrivesRecordNoHost(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		version := s.getPlacement(0).Version
		s.eraseMachines(s.machines[5:]...)
		s.startAll()
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		s.getProcess(movedNode).Tables.RecordHost(ctx, layout.Member{Host: "successor"})
		if actual := s.getPlacement(0); actual.Version != version {
			t.Errorf("expected table version %d, actual %d with the entry %+v", version, actual.Version, actual.Nodes[movedNode])
		}
	})
}

// The node has no table at its start, and gets one from a peer before its drive is mounted.
func TestHostIsRecordedOnceALateDriveIsMounted(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		m := s.machines[movedNode]
		s.crashMachines(m)
		m.host = "successor"
		s.requireNoError(m.storage.Rename(m.paths[0], "/unmounted"))
		s.startAll()
		running := s.getProcess(movedNode)
		go running.Tables.RecordHost(running.lifetime, layout.Member{Host: m.host})
		time.Sleep(10 * time.Second)
		if s.getPlacement(0).Nodes[movedNode].Host == m.host {
			t.Error("a machine without a drive has recorded its host")
		}
		s.requireNoError(m.storage.Rename("/unmounted", m.paths[0]))
		s.waitUntil("the table has the new host", func() bool { return s.getPlacement(0).Nodes[movedNode].Host == m.host })
	})
}

func TestFormerHostNeedsNoUnrelatedSet(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topologyTwoGroups), func(s *moveScript) {
		const addedNode = 9
		s.changeNodes(s.machines[addedNode:addedNode+4], nil)
		s.waitUntilMoved()
		former, tables := s.getPlacement(0).Nodes[addedNode], s.getProcess(addedNode).Tables
		tables.RecordHost(context.Background(), layout.Member{Host: "successor"})
		// The second group has neither the tables nor a set of the added nodes.
		s.crashMachines(s.machines[4:8]...)
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		s.requireNoError(tables.RestoreHost(ctx, former, func(layout.Member) error { return nil }))
	})
}

// One drive is not mounted while the node has its second host, so its table has the first.
func TestDriveThatMissedAMoveServesOnceTheNodeHasItsFirstHostAgain(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology{nodeCount: 4, disksPerNode: 2, setSize: 4, parity: 1}), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		m := s.machines[movedNode]
		former := s.getPlacement(0).Nodes[movedNode]
		s.crashMachines(m)
		m.host = "successor"
		s.requireNoError(m.storage.Rename(m.paths[1], "/unmounted"))
		s.startAll()
		s.getProcess(movedNode).Tables.RecordHost(context.Background(), layout.Member{Host: m.host})
		time.Sleep(20 * time.Second)

		s.kill(m) // A crash would undo the rename of the directory.
		m.host = former.Host
		s.requireNoError(m.storage.Rename("/unmounted", m.paths[1]))
		s.startAll()
		time.Sleep(20 * time.Second)
		s.expectError(s.getProcess(movedNode).Disks.DescribeDrive(1).Err, identity.ErrRefused)
		s.getProcess(movedNode).Tables.RecordHost(context.Background(), former)
		time.Sleep(30 * time.Second)
		s.requireNoError(s.getProcess(movedNode).Disks.DescribeDrive(1).Err)
		s.waitUntilReady(m)
	})
}
