package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// The variants break the rules by which a handoff keeps the cluster's fault tolerance (I16).
var _ = registerMutations([]mutation{
	{"sibling inherits the state of the child that took over", "TestSiblingGetsItsRangeAsItWasAtTheSeal", []sourceEdit{
		{"disk/export.go", "ProtocolState: state.encode()", "ProtocolState: b.state.encode()"},
	}},
	{"child purges the tombstones of its sibling", "TestSiblingGetsItsRangeAsItWasAtTheSeal", []sourceEdit{
		{"disk/tombstones.go", " && !isHidden(b.disk, &b.view, key)", ""},
		{"disk/tombstones.go", "!isHidden(d, d.view.Load(), key[8:])", "true"},
		{"disk/batch.go", " || b.retainsSiblings()", ""},
	}},
	{"child aborts the prepares of its sibling", "TestSiblingGetsItsRangeAsItWasAtTheSeal", []sourceEdit{
		{"disk/catch_up_state.go", " && !isHidden(d, &b.view, prepared.key)", ""},
	}},
	{"child expires the orphan marks of its sibling", "TestSiblingGetsItsRangeAsItWasAtTheSeal", []sourceEdit{
		{"disk/catch_up_state.go", " || b.retainsSiblings()", ""},
	}},
	{"released source completes a copy", "TestReleasedSourceCompletesNoCopy", []sourceEdit{
		{"store/rebalance/copier.go", "isCurrent && state.IsReleased", "false"},
	}},
	{"restored source completes a copy", "TestRestoredSourceCompletesNoCopy", []sourceEdit{
		{"store/rebalance/copy_pass.go", "Cursor: p.progress.Cursor, DelaysLargeWrites", "DelaysLargeWrites"},
	}},
	{"source is deleted before its child is healed", "TestSourceSuppliesAnEmptiedChildUntilItIsHealed", []sourceEdit{
		{"store/rebalance/handoff_review.go", "verification.IsVerified && r.isHealed(child, index)", "r.getPhase(child, index) != heal.PhaseOffline"},
	}},
})

// All nodes of the sibling lose power before their last pass. For two days, the child that stayed takes writes,
// purges, aborts orphans and expires their marks in the directories from which the sibling has yet to copy.
func TestSiblingGetsItsRangeAsItWasAtTheSeal(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, restartsSources := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsSources=", restartsSources), func(t *testing.T) {
			runMoveScript(t, newAbortingScenario(), func(s *moveScript) {
				stopHealing := s.leaveEveryKindOfState()
				s.startSplit()
				sibling := s.observeTable().Moves[0].Children[1]
				expected, parent, parentMarks := s.describeRange(sibling.Range), s.inspectDisk(1), s.listOrphanMarks(layout.DiskID{Index: 1})
				s.runUntilSwitch(stopHealing...)
				for _, m := range s.machines[5:] {
					s.crash(m)
				}
				s.emptyDisks(s.machines[6])
				s.setRules()
				for range 2 {
					s.skippedTime.Add(int64(25 * time.Hour))
					runConcurrently(s.keys[12:], s.tolerant, func(c *client, key string) { c.deleteObject(key) })
					time.Sleep(5 * time.Second)
				}
				if stayed := s.inspect(layout.DiskID{Set: 1, Index: 1}); stayed == nil || stayed.State.Floor <= parent.State.Floor || stayed.ExpiredWriteID == parent.ExpiredWriteID {
					t.Errorf("the child that stayed has not purged or has expired no marks: %+v", stayed)
				}
				// A sibling that catches up also gets the marks from its peers, so its own content may not show their loss.
				retainedMarks := s.listOrphanMarks(layout.DiskID{Set: 1, Index: 1})
				if len(parentMarks) == 0 || slices.ContainsFunc(parentMarks, func(mark diskapi.OrphanMark) bool { return !slices.Contains(retainedMarks, mark) }) {
					t.Errorf("the child that stayed has the orphan marks %v, expected all of the parent's: %v", retainedMarks, parentMarks)
				}
				s.setRules(stopHealing...)
				for index := 0; restartsSources && index < 4; index++ {
					s.crash(s.machines[index])
				}
				s.startAll()
				s.waitUntilChildrenVote()
				if actual := s.describeRange(sibling.Range); !slices.Equal(actual, expected) {
					t.Errorf("the sibling holds %d items, expected the parent's %d:\n%q\n%q", len(actual), len(expected), actual, expected)
				}
				if copied := s.inspect(layout.DiskID{Set: sibling.ID, Index: 1}); copied.State.Floor != parent.State.Floor || copied.CommitCutoff != parent.CommitCutoff {
					t.Errorf("the sibling has the state %+v, and its parent had %+v", copied, parent)
				}
				s.setRules()
				s.waitUntilMoved()
				s.waitUntil("all tombstones and orphans are gone", func() bool { return s.countTombstones() == 0 && !s.hasOrphans() })
				s.readAndList(s.strict)
			})
		})
	}
}

// More than P disks of a child are emptied after it has taken writes. It must refuse to answer from new copies.
func TestReleasedSourceCompletesNoCopy(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.overwriteKeys()
		for _, m := range s.machines[5:] {
			s.crash(m)
			s.emptyDisks(m)
		}
		s.startAll()
		time.Sleep(10 * time.Second)
		s.readAndList(s.tolerant)
	})
}

// More than P sources are restored from copies that lack acknowledged writes, before they are sealed.
func TestRestoredSourceCompletesNoCopy(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		backups := []*vfs.MemFS{s.backUp(1), s.backUp(2), s.backUp(3)}
		s.overwriteKeys()
		s.startFullMove()
		s.runUntilSwitch()
		for index, m := range s.machines[1:4] {
			s.crash(m)
			s.restore(m, backups[index])
		}
		s.setRules(isolateNodes(5), matchRequestsTo(rpctest.Drop, diskapi.Inspect.ID, 1, 2, 3))
		s.startAll()
		time.Sleep(20 * time.Second)
		s.readAndList(s.tolerant)
	})
}

func TestSourceSuppliesAnEmptiedChildUntilItIsHealed(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.waitUntilChildrenVote()
		s.crash(s.machines[6])
		s.emptyDisks(s.machines[6])
		s.setRules(matchAll(rpctest.Drop, diskapi.Register.ID))
		s.startAll()
		time.Sleep(20 * time.Second)
		if len(s.observeTable().Handoffs) == 0 {
			t.Error("the handoff has ended while a disk of the child is blank")
		}
		// No other disk supplies a payload.
		s.setRules(matchAll(rpctest.Drop, diskapi.ReadPayload.ID), matchAll(rpctest.Drop, diskapi.ReadPayloadHeaders.ID))
		s.waitUntilMoved()
		s.setRules()
		s.crash(s.machines[5])
		s.readAndList(s.strict)
	})
}
