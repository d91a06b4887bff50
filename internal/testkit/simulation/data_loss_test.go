package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/slowtest"
)

// finishHandoffWithoutCopy isolates node 5 before the end of its copy. The handoff ends without that copy only while
// its source, node 0, is offline too. Node 0 then returns.
func (s *moveScript) finishHandoffWithoutCopy() {
	s.startSplit()
	s.runUntilSwitch()
	s.setRules(isolateNodes(5))
	s.waitUntil("the copy is retired", func() bool { return s.isKnownAsRetired(s.observeTable().GetDisks(5)[0]) })
	s.setRules(isolateNodes(0, 5))
	s.waitUntil("the handoff is finished", func() bool { return len(s.observeTable().Handoffs) == 0 })
	s.setRules(isolateNodes(5))
	time.Sleep(15 * time.Second) // Node 0 learns of its retirement, and its peers of its return.
	s.waitUntilReady(s.machines[:4]...)
}

// The handoff finishes without the copy on node 5, which then cannot register.
func TestRetiredCopyCountsAsLostUntilItHasHealed(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.RetireAfter = time.Second
	runMoveScript(t, scenario, func(s *moveScript) {
		faults := newInjector(s.cluster)
		s.finishHandoffWithoutCopy()
		if faults.mayDamage(s.machines[6]) {
			t.Error("node 6 may lose its data beside a retired copy")
		}
		s.setRules(matchAll(rpctest.Hold, diskapi.Scan.ID))
		s.waitUntil("the copy starts blank", func() bool { return s.inspect(s.observeTable().GetDisks(5)[0]) != nil })
		if faults.mayDamage(s.machines[6]) {
			t.Error("node 6 may lose its data beside a blank disk")
		}
		s.setRules()
		s.waitUntilReady(s.machines...)
		if !faults.mayDamage(s.machines[6]) {
			t.Error("node 6 may not lose its data in a healthy set")
		}
		s.crash(s.machines[6])
		s.readAndList(s.strict)
	})
}

// Node 0 has the directories that the children have taken over, and node 5 a finished copy. Each returns with its data.
func TestDiskThatIsRetiredAfterItsHandoffDoesNotCountAsLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for retiredNode, wipedNode := range map[layout.NodeIndex]layout.NodeIndex{0: 1, 5: 6} {
		t.Run(fmt.Sprint("retiredNode=", retiredNode), func(t *testing.T) {
			scenario := newQuietScenario(topology3Plus1)
			scenario.settings.Maintenance.RetireAfter = time.Second
			runMoveScript(t, scenario, func(s *moveScript) {
				faults := newInjector(s.cluster)
				s.startSplit()
				s.waitUntilMoved()
				s.waitUntilReady(s.machines...)
				faults.noteFinishedCopies()
				s.crash(s.machines[retiredNode])
				s.waitUntil("the disk is retired", func() bool { return s.isKnownAsRetired(s.observeTable().GetDisks(retiredNode)[0]) })
				if !faults.mayDamage(s.machines[wipedNode]) {
					t.Errorf("node %d may not lose its data beside a retired disk that is complete", wipedNode)
				}
				s.eraseMachines(s.machines[wipedNode])
				s.startAll()
				s.waitUntilReady(s.machines...)
				s.readAndList(s.strict)
			})
		})
	}
}

// This is the schedule that mayDamage excludes. The set has two blank disks, but the retired copy has kept its shards.
func TestLossBesideARetiredCopyNeedsOnlyARecovery(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.RetireAfter = time.Second
	runMoveScript(t, scenario, func(s *moveScript) {
		s.finishHandoffWithoutCopy()
		s.eraseMachines(s.machines[6])
		s.setRules()
		s.startAll()
		time.Sleep(5 * time.Second)
		set := s.observeTable().GetDisks(5)[0].Set
		report, err := s.getProcess(4).Moves.RecoverSet(context.Background(), set, rebalance.RecoverOptions{
			GetName: func(node layout.NodeIndex) string { return s.machines[node].getEndpoint() },
		})
		if err != nil || len(report.Lost) > 0 || report.IntactCount == 0 {
			t.Fatalf("expected only intact objects, actual error %v, report %+v%s", err, report, s.describeDisks())
		}
		s.requireMovedData(s.machines[4:5])
	})
}
