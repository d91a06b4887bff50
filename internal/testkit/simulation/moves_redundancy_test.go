package simulation

import (
	"slices"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// This file has the handoffs in which disk 1 of the child, on node 6, lacks shards that its source on node 1 holds (I16).

var _ = registerMutations([]mutation{
	{"handoff ends before a retired copy is rebuilt", "TestRetiredSourceOutlastsTheRebuildOfItsChild", []sourceEdit{
		{"store/rebalance/handoff_review.go", "return copied.Error, true", "return copied.Error, false"},
		{"store/rebalance/handoff_review.go", "if !isSetHealed {", "if true {"},
	}},
	{"handoff deletes the source of an unfinished copy", "TestSourceOutlastsARetiredTargetWithAnUnfinishedCopy", []sourceEdit{
		{"store/rebalance/handoff_review.go", " && slices.Contains(source.CopiedBy, child.ID)", ""},
	}},
	{"handoff deletes the shards that a full disk lacks", "TestSourceOutlastsAFullDiskThatLacksItsShards", []sourceEdit{
		{"store/rebalance/handoff_review.go", "!verification.NeedsSource", "true"},
	}},
})

// runRetiringScript stores scriptKey with N - P data shards, so that it does not survive the loss of P + 1 shards.
func runRetiringScript(t *testing.T, body func(*moveScript)) {
	t.Helper()
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.RetireAfter = time.Second
	runMoveScript(t, scenario, func(s *moveScript) {
		time.Sleep(5 * time.Second)
		s.strict.putContent(scriptKey, newShardFileContent())
		body(s)
	})
}

func (s *moveScript) getChildDisk() layout.DiskID {
	return layout.DiskID{Set: s.observeTable().Sets[0].ID, Index: 1}
}

func (s *moveScript) waitUntilRetired(id layout.DiskID) {
	s.waitUntil("the disk is retired", func() bool { return s.isKnownAsRetired(id) })
}

// loseDiskAndRead destroys disk 2 of the child and its source, ends the other faults, and requires every object.
func (s *moveScript) loseDiskAndRead() {
	s.eraseMachines(s.machines[2], s.machines[7])
	s.setRules()
	s.startAll()
	s.getProcess(6).fileSystem.isFull.Store(false)
	s.waitUntilMoved()
	s.readAndList(s.strict)
}

// moveWithoutSource retires the source before a move. It returns when the child's disk has all records and can read no shard file.
func (s *moveScript) moveWithoutSource() {
	s.crash(s.machines[1])
	s.waitUntilRetired(layout.DiskID{Index: 1})
	reads := []rpc.MethodID{diskapi.ReadSegment.ID, diskapi.ExportSegment.ID, diskapi.DecodeBlock.ID}
	s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.From == 6 && !envelope.IsReply && slices.Contains(reads, envelope.Method) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
	s.startFullMove()
	s.waitUntil("the child's disk has all records", func() bool {
		status := s.inspect(s.getChildDisk())
		return s.getChildDisk().Set != 0 && status != nil && status.State.WasComplete
	})
}

func TestRetiredSourceOutlastsTheRebuildOfItsChild(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.moveWithoutSource()
		s.startAll()
		time.Sleep(time.Minute)
		s.loseDiskAndRead()
	})
}

func TestSourceOutlastsAFullDiskThatLacksItsShards(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.moveWithoutSource()
		s.startAll()
		s.fillDrives(6)
		s.setRules()
		time.Sleep(time.Minute)
		s.loseDiskAndRead()
	})
}

// The source is retired before the move, and returns after the switch. The target has no space for the copy.
func TestRetiredSourceOutlastsAFullTarget(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.crash(s.machines[1])
		s.waitUntilRetired(layout.DiskID{Index: 1})
		s.startFullMove()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.fillDrives(6)
		s.runUntilSwitch()
		s.startAll()
		s.setRules()
		time.Sleep(time.Minute)
		s.loseDiskAndRead()
	})
}

// stopTargetInHandoff returns a minute after the target has stopped, just before the end of its copy.
func (s *moveScript) stopTargetInHandoff() {
	s.startFullMove()
	s.runUntilSwitch()
	s.crash(s.machines[6])
	s.setRules()
	s.waitUntilRetired(s.getChildDisk())
	time.Sleep(time.Minute)
}

func TestSourceOutlastsARetiredTargetWithAnUnfinishedCopy(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.stopTargetInHandoff()
		s.loseDiskAndRead()
	})
}

func TestRemovalOfADeadTargetFinishesTheHandoff(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.stopTargetInHandoff()
		s.expectBlockedHandoff("shardwalk cluster remove")
		s.changeNodes(s.machines[1:2], s.machines[6:7])
		s.waitUntilMoved()
		s.crash(s.machines[5])
		s.readAndList(s.strict)
	})
}

func TestHandoffFinishesWithoutADeadTargetThatHasItsCopy(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.waitUntilChildrenVote()
		s.crash(s.machines[6])
		s.setRules()
		s.waitUntilMoved()
		s.loseDiskAndRead()
	})
}

func TestHandoffFinishesWithADeadSourceAndAFullTarget(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		s.crash(s.machines[1])
		s.waitUntilRetired(layout.DiskID{Index: 1})
		s.startFullMove()
		s.fillDrives(6)
		s.waitUntil("the handoff has ended", func() bool { return s.getChildDisk().Set != 0 && len(s.observeTable().Handoffs) == 0 })
		s.readAndList(s.strict)
	})
}

// A status shows a set without a quorum as switching only while some node reports a recent switch.
func TestSwitchOfABlockedHandoffIsRecentOnlyAtFirst(t *testing.T) {
	runRetiringScript(t, func(s *moveScript) {
		expectRecentSwitch := func(expected bool) {
			t.Helper()
			if actual := s.getProcess(0).Moves.GetReport().HasRecentSwitch; actual != expected {
				t.Errorf("expected HasRecentSwitch=%t, actual %t", expected, actual)
			}
		}
		s.startFullMove()
		expectRecentSwitch(false)
		s.runUntilSwitch()
		expectRecentSwitch(true)
		s.crash(s.machines[6])
		s.setRules()
		s.expectBlockedHandoff("")
		expectRecentSwitch(false)
	})
}

func TestCopyAwaitsItsHandoffUntilItsSourceHasTheRelease(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.setRules(matchAll(rpctest.Hold, diskapi.Release.ID))
		s.startFullMove()
		awaitsHandoff := func() bool {
			statuses := s.getHealer(6).GetStatus()
			return len(statuses) == 1 && statuses[0].AwaitsHandoff
		}
		s.waitUntil("the copy awaits its handoff", awaitsHandoff)
		s.setRules()
		s.waitUntil("the copy serves", func() bool { return !awaitsHandoff() })
	})
}
