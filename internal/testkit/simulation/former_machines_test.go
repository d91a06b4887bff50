package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
)

const renamedNode = 5

// renameAfterSplit returns the node's entry from before the rename.
func (s *moveScript) renameAfterSplit(beforeRename func()) layout.Member {
	s.startSplit()
	s.waitUntilMoved()
	beforeRename()
	former := s.getPlacement(0).Nodes[renamedNode]
	s.getProcess(renamedNode).Moves.RecordRename(context.Background(), layout.Member{Name: "successor"})
	time.Sleep(time.Second)
	return former
}

// The former machine adopts the newest table before its drive is mounted.
func TestLateDriveOfAFormerMachineStaysOffline(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		var restoreMachines func()
		m := s.machines[renamedNode]
		former := s.renameAfterSplit(func() { restoreMachines = s.backUpMachines(m) })
		s.crashMachines(m)
		restoreMachines()
		m.name = former.Name
		s.requireNoError(m.storage.Rename(m.paths[0], "/unmounted"))
		s.startAll()
		time.Sleep(5 * time.Second)
		s.requireNoError(m.storage.Rename("/unmounted", m.paths[0]))
		time.Sleep(20 * time.Second)
		s.expectError(s.getProcess(renamedNode).Disks.DescribeDrive(0).Err, disk.ErrRefused)

		s.crashMachines(m)
		s.dropHeldMessages()
		s.setRules(isolateNodes(renamedNode))
		s.startAll()
		if actual := s.getPlacement(renamedNode).Nodes[renamedNode].Name; actual != former.Name {
			t.Errorf("expected the name %q in the drive's table, actual %q", former.Name, actual)
		}
	})
}

func TestFormerNameNeedsAStoppedSuccessorAndHealthyQuorums(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		former, errRunning := s.renameAfterSplit(func() {}), errors.New("the successor runs")
		expectName := func(successorErr error, expected string) {
			s.test.Helper()
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			err := s.getProcess(renamedNode).Moves.RestoreName(ctx, former, func(layout.Member) error { return successorErr })
			if actual := s.getPlacement(renamedNode).Nodes[renamedNode].Name; actual != expected || (err == nil) != (expected == former.Name) {
				s.test.Fatalf("expected the name %q, actual %q and error %v", expected, actual, err)
			}
		}
		expectName(errRunning, "successor")
		// Only the set that holds no tables loses its quorum.
		s.crashMachines(s.machines[6:8]...)
		s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		expectName(nil, "successor")
		s.startAll()
		s.waitUntilReady(s.machines...)
		// The same disks vote, but have yet to rebuild their shards.
		s.setRules(matchAll(rpctest.Drop, diskapi.ReadPayload.ID))
		for _, m := range s.machines[6:8] {
			s.destroyDisks(m)
			s.startAll()
			time.Sleep(10 * time.Second)
		}
		expectName(nil, "successor")
		s.setRules()
		s.waitUntilReady(s.machines...)
		expectName(nil, former.Name)
	})
}

// The table has no disk of the removed node any more, but a set without a quorum awaits the handoff of its disk.
func TestFormerNameNeedsHealthyQuorumsAfterASwitch(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		former := s.renameAfterSplit(func() {})
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.changeNodes(nil, s.machines[renamedNode:renamedNode+1])
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportState.ID))
		s.waitUntil("the node is only a source", func() bool { return len(s.getPlacement(renamedNode).GetDisks(renamedNode)) == 0 })
		s.crashMachines(s.machines[6])
		restoreName := func() error {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			return s.getProcess(renamedNode).Moves.RestoreName(ctx, former, func(layout.Member) error { return nil })
		}
		if restoreName() == nil {
			t.Error("the former name was restored while a set needed the successor's disk")
		}
		s.setRules()
		s.startAll()
		s.waitUntilMoved()
		s.requireNoError(restoreName())
	})
}

// The node gets its first name again, which is still that in the table of its set's subdirectory.
func TestCurrentDriveServesUnderItsFirstNameAgain(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		m, former := s.machines[renamedNode], s.renameAfterSplit(func() {})
		s.crashMachines(m)
		m.name = former.Name
		s.startAll()
		s.waitUntilReady(m)
	})
}

// A machine with a new name adopts the table before its empty drive is mounted.
func TestLateEmptyDriveGetsNoProofOfARename(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		m, addedName := s.machines[renamedNode], s.getPlacement(0).Nodes[renamedNode].Name
		s.destroyDisks(m)
		s.crashMachines(m)
		m.name = "successor"
		s.requireNoError(m.storage.RemoveAll(m.paths[0]))
		s.startAll()
		time.Sleep(5 * time.Second)
		s.requireNoError(m.storage.MkdirAll(m.paths[0], 0o700))
		time.Sleep(20 * time.Second)
		s.expectError(s.getProcess(renamedNode).Disks.DescribeDrive(0).Err, disk.ErrRefused)

		s.crashMachines(m)
		s.dropHeldMessages()
		s.setRules(isolateNodes(renamedNode))
		s.startAll()
		if nodes := s.getPlacement(renamedNode).Nodes; len(nodes) > renamedNode && nodes[renamedNode].Name != "" {
			t.Errorf("expected no entry in the drive's table, actual %q", nodes[renamedNode].Name)
		}

		s.crashMachines(m)
		m.name = addedName
		s.setRules()
		s.startAll()
		s.waitUntilReady(m)
	})
}

func TestFormerNameNeedsNoUnrelatedSet(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topologyTwoGroups), func(s *moveScript) {
		const addedNode = 9
		s.changeNodes(s.machines[addedNode:addedNode+4], nil)
		s.waitUntilMoved()
		former, moves := s.getPlacement(0).Nodes[addedNode], s.getProcess(addedNode).Moves
		moves.RecordRename(context.Background(), layout.Member{Name: "successor"})
		// The second group has neither the tables nor a set of the added nodes.
		s.crashMachines(s.machines[4:8]...)
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		s.requireNoError(moves.RestoreName(ctx, former, func(layout.Member) error { return nil }))
	})
}

// The blank drive of a renamed node is mounted before the drive that proves the rename.
func TestRefusedBlankDriveServesOnceAnotherDriveProvesTheRename(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology{nodeCount: 4, disksPerNode: 2, setSize: 4, parity: 1}), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		m := s.machines[renamedNode]
		s.crashMachines(m)
		m.name = "successor"
		s.requireNoError(errors.Join(m.storage.RemoveAll(m.paths[0]), m.storage.Rename(m.paths[1], "/unmounted")))
		s.startAll()
		time.Sleep(5 * time.Second)
		s.requireNoError(m.storage.MkdirAll(m.paths[0], 0o700))
		time.Sleep(20 * time.Second)
		s.expectError(s.getProcess(renamedNode).Disks.DescribeDrive(0).Err, disk.ErrRefused)

		s.requireNoError(m.storage.Rename("/unmounted", m.paths[1]))
		time.Sleep(20 * time.Second)
		s.requireNoError(s.getProcess(renamedNode).Disks.DescribeDrive(0).Err)
		s.waitUntilReady(m)
	})
}

// One drive is not mounted while the node has its second name, so its table has the first.
func TestDriveThatMissedARenameServesOnceTheNodeHasItsFirstNameAgain(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology{nodeCount: 4, disksPerNode: 2, setSize: 4, parity: 1}), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		m := s.machines[renamedNode]
		former := s.getPlacement(0).Nodes[renamedNode]
		s.crashMachines(m)
		m.name = "successor"
		s.requireNoError(m.storage.Rename(m.paths[1], "/unmounted"))
		s.startAll()
		s.getProcess(renamedNode).Moves.RecordRename(context.Background(), layout.Member{Name: m.name})
		time.Sleep(20 * time.Second)

		s.kill(m) // A crash would undo the rename of the directory.
		m.name = former.Name
		s.requireNoError(m.storage.Rename("/unmounted", m.paths[1]))
		s.startAll()
		time.Sleep(20 * time.Second)
		s.expectError(s.getProcess(renamedNode).Disks.DescribeDrive(1).Err, disk.ErrRefused)
		s.getProcess(renamedNode).Moves.RecordRename(context.Background(), former)
		time.Sleep(30 * time.Second)
		s.requireNoError(s.getProcess(renamedNode).Disks.DescribeDrive(1).Err)
		s.waitUntilReady(m)
	})
}
