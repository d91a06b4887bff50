package simulation

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/testkit/slowtest"
)

// Only the faulted drives have the table, so the history ids change during the command. The starts are staggered by
// offset, and with them the times at which the drives open.
func TestFirstRecoveryOfFaultedDrivesSucceeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, offset := range []time.Duration{0, 70 * time.Millisecond, 190 * time.Millisecond, 330 * time.Millisecond, 610 * time.Millisecond} {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			runScript(t, newMarkingScenario(), func(s *script) {
				s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), false))
				incarnation := s.getPlacement(0).Branches[0]
				s.damageLastWrite()
				s.eraseMachines(s.machines[4])
				s.dropHeldMessages()
				for _, m := range s.machines {
					s.start(m)
					time.Sleep(offset)
				}
				s.recoverSet(0, heal.RecoverOptions{})
				s.waitUntilReady(s.machines...)
				if actual := s.getPlacement(0).Branches[0]; actual != incarnation {
					t.Errorf("expected the incarnation %v, actual %v", incarnation, actual)
				}
				s.readFromEveryQuorum()
			})
		})
	}
}

// The command's node loses the replies after node 3 has adopted its branch.
func TestInterruptedBranchGivesWayToAClusterRestart(t *testing.T) {
	t.Parallel()
	for _, firstUnaware := range []layout.NodeIndex{3, 4} {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.raceBranchWithClusterRestart(firstUnaware, true)
			s.waitUntilReady(s.machines...)
			s.expectProbes(3, s.putProbes(s.machines...))
		})
	}
}

// The power fails when only node 3 has saved the branch. The operator finds the lost drives,
// and the other nodes of the table set record a cluster restart before node 3 returns.
func TestBranchOfAnAbandonedRecoveryGivesWayAfterARestart(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.crashMachines(s.machines[:2]...)
		restoreMachines := s.backUpMachines(s.machines[:2]...)
		s.eraseMachines(s.machines[:2]...)
		s.startMachines(s.machines...)
		s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == tableExchangeMethod && envelope.To != 3 && bytes.Contains(envelope.Payload, []byte(`"node_count"`)) {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		if s.recoverWithout(4, 0) == nil || len(s.getPlacement(3).Branches) != 2 {
			s.test.Fatal("expected a failed command whose branch node 3 has")
		}
		s.crashMachines(s.machines...)
		s.dropHeldMessages()
		restoreMachines()
		s.startMachines(s.machines[:3]...)
		s.waitUntilReady(s.machines[:3]...)
		s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.readFromEveryQuorum()
	})
}

// Old node 3 dies in a handoff, before or after its child has finished its copy, or after that has begun to serve
// and is then emptied. The child of node 2 is emptied after its release.
func TestRecoveryGivesUpADeadSource(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, heldMethod := range map[string]rpc.MethodID{
		"unfinished": diskapi.ExportState.ID, "finished": diskapi.Release.ID, "emptied": 0,
	} {
		t.Run(name, func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				dead := s.machines[3]
				s.startFullMove()
				s.runUntilSwitch()
				s.setRules(matchAll(rpctest.Drop, moveReportMethod), func(envelope rpctest.Envelope) rpctest.Action {
					if envelope.Method == heldMethod && envelope.To == dead.index {
						return rpctest.Drop
					}
					return rpctest.Deliver
				})
				time.Sleep(20 * time.Second)
				child := s.observeTable().Sets[0]
				s.crash(dead)
				if s.destroyDisks(s.machines[child.Disks[2].Node]); name == "emptied" {
					s.destroyDisks(s.machines[child.Disks[3].Node])
				}
				s.dropHeldMessages()
				s.startMachines(s.machines[4:]...)
				time.Sleep(time.Minute)
				s.expectError(s.recoverWithout(4, child.ID), heal.ErrRefused)
				for _, isDryRun := range []bool{true, false} {
					report, err := s.getProcess(4).Moves.RecoverSet(context.Background(), child.ID, rebalance.RecoverOptions{
						RecoverOptions: heal.RecoverOptions{DryRun: isDryRun}, AbsentNodes: []layout.NodeIndex{dead.index}, GetName: getNodeName,
					})
					if s.requireNoError(err); len(report.Lost) > 0 {
						s.test.Fatalf("isDryRun=%t: expected no lost object, actual %+v", isDryRun, report)
					}
					if time.Sleep(time.Minute); isDryRun && s.machines[child.Disks[3].Node].isReady() {
						s.test.Fatal("the dry run has given up the source")
					}
				}
				s.requireMovedData([]*machine{dead})
			})
		})
	}
}
