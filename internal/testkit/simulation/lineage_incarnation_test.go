package simulation

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that nodes which are formatted again never mix with the cluster that they were in (I17).

// reinstallMachines formats machines one by one, with a cluster file that has no gateway and no added node.
// Their operator takes the cluster for a new one.
func (c *cluster) reinstallMachines(machines ...*machine) {
	c.eraseMachines(machines...)
	for _, m := range machines {
		m.hasFirstClusterFile, m.createsCluster = true, true
		table, err := placement.EncodeFormattedNodeTable(c.readClusterFile(m), m.index)
		c.requireNoError(err)
		c.formatDisks(m, table)
	}
}

func separateNodesBelow(boundary layout.NodeIndex) rule {
	return func(envelope rpctest.Envelope) rpctest.Action {
		if (envelope.From < boundary) != (envelope.To < boundary) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	}
}

// After a split, nodes 0 to 3 are formatted with the cluster file from before it, and start before the added nodes.
func TestFormattingCreatesNoCluster(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putProbes(s.machines[0])
		s.startSplit()
		s.waitUntilMoved()
		s.crashMachines(s.machines...)
		s.reinstallMachines(s.machines[:4]...)
		for _, m := range s.machines[:4] {
			m.createsCluster = false
		}
		s.dropHeldMessages()
		s.startMachines(s.machines[:4]...)
		time.Sleep(time.Minute)
		if _, _, err := s.getProcess(0).s3.GetObject(context.Background(), probeBucket, keys[0]); s3client.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("expected status 503, actual %v", err)
		}
		if err := s.getProcess(0).Tables.CheckCreated(); !errors.Is(err, placement.ErrNoCluster) || len(s.putProbes(s.machines[0])) > 0 {
			t.Errorf("expected %v and no acknowledged write, actual %v", placement.ErrNoCluster, err)
		}
		s.startMachines(s.machines...)
		time.Sleep(10 * time.Second)
		s.expectSuperseded(false, s.machines...)
		if err := s.getProcess(0).Tables.CreateCluster(context.Background(), nil); !errors.Is(err, placement.ErrClusterExists) {
			t.Errorf("expected %v, actual %v", placement.ErrClusterExists, err)
		}
	})
}

// Until the move has finished, this is a loss beyond parity. No node may present it as an empty set.
func TestReinstallationOfTheFirstNodesAtEachStep(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runAtEachTableStep(t, func(s *moveScript) {
		s.reinstallMachines(s.machines[:4]...)
		s.dropHeldMessages()
		s.startAll()
		var keys []string
		for range 2 {
			keys = append(keys, s.putProbes(s.machines[0])...)
			reader := s.newClient(1, s.machines[0])
			reader.timeout = 100 * time.Millisecond
			s.readAndList(reader)
			time.Sleep(5 * time.Second)
		}
		s.expectSuperseded(false, s.machines...)
		if len(keys) > 0 || s.getPlacement(5).Nodes[0].State == layout.NodeRemoved {
			s.expectProbes(5, keys)
		}
	})
}

// Random exchanges would miss a node in some rounds, and in a wide cluster in most.
func TestFormerTableNodesAreCalledInEveryRound(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.waitUntilMoved()
		var calledNodes atomic.Uint32
		s.setRules(matchRequests(rpctest.Deliver, tableExchangeMethod, func(envelope rpctest.Envelope) bool {
			if envelope.From >= 4 && envelope.To < 4 {
				calledNodes.Or(1 << envelope.To)
			}
			return true
		}))
		for round := range 5 {
			time.Sleep(2500 * time.Millisecond)
			if actual := calledNodes.Swap(0); actual != 0b1111 {
				t.Errorf("round %d: expected calls to all removed nodes, actual mask %04b", round, actual)
			}
		}
	})
}

func TestClusterThatWasFormattedInAPartitionStopsWhenThatEnds(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.waitUntilMoved()
		removed := s.machines[:4]
		s.setRules(separateNodesBelow(4))
		s.reinstallMachines(removed...)
		s.startAll()
		s.waitUntilReady(removed...)
		s.setRules()
		time.Sleep(3 * time.Second)
		s.expectSuperseded(true, removed...)
		s.expectProbes(5, s.putProbes(s.machines...))
		s.readAndList(s.strict)
	})
}

// Node 5 is left over from a cluster that was shut down. Only it can reach node 0 when that starts with an empty drive.
func TestNodeOfAnotherIncarnationStopsNoCluster(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.waitUntilMoved()
		members := s.machines[:4]
		s.crashMachines(s.machines...)
		s.reinstallMachines(members...)
		s.dropHeldMessages()
		s.startMachines(members...)
		s.waitUntilReady(members...)
		s.startMachines(s.machines[5])
		keys := s.putProbes(s.machines[0], s.machines[5])

		s.eraseMachines(members[0])
		s.network.Partition([]layout.NodeIndex{0}, []layout.NodeIndex{1, 2, 3})
		s.startMachines(members[0])
		time.Sleep(5 * time.Second)
		s.network.Heal()
		s.waitUntilReady(members...)
		s.crash(members[1])
		if s.expectProbes(0, keys); s.machines[5].isReady() {
			t.Error("the node of the other incarnation is ready")
		}
	})
}

// Nodes 0 to 3 and 4 to 7 each hold one set.
func TestFormattedNodesStartInAnyOrderAndOnlyOnce(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
		s.eraseMachines(s.machines[8])
		s.reinstallMachines(s.machines[:8]...)
		s.dropHeldMessages()
		s.startMachines(s.machines[1:5]...)
		time.Sleep(10 * time.Second)
		s.startMachines(s.machines[5:7]...)
		s.waitUntilReady(s.machines[1:7]...)
		keys := s.putProbes(s.machines[1])
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.expectProbes(8, keys)

		s.reinstallMachines(s.machines[4:8]...)
		s.startMachines(s.machines...)
		time.Sleep(10 * time.Second)
		if status := s.inspect(layout.DiskID{Set: 1}); status == nil || status.State.WasComplete {
			t.Errorf("expected a blank disk in the set that was formatted again, actual %+v", status)
		}
	})
}

// The nodes start before their drives are mounted. Had they served without an incarnation, their disks would be discarded later.
func TestFormattedDrivesThatAppearAfterTheStart(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.eraseMachines(s.machines[4])
		s.reinstallMachines(s.machines[:4]...)
		s.dropHeldMessages()
		for _, paths := range [][2]string{{"/disk0", "/unmounted"}, {"/unmounted", "/disk0"}} {
			for _, m := range s.machines[:4] {
				s.requireNoError(m.storage.Rename(paths[0], paths[1]))
			}
			s.startMachines(s.machines...)
		}
		s.waitUntilReady(s.machines...)
		keys := s.putProbes(s.machines[0])
		s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		time.Sleep(time.Second)
		s.expectProbes(1, keys)
	})
}

// G1: a write survives the loss of P disks, even if P others had never started when it was acknowledged.
func TestNodeThatMissedTheFirstStartIsNoLostDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.eraseMachines(s.machines[4])
		s.reinstallMachines(s.machines[:4]...)
		s.dropHeldMessages()
		s.startMachines(s.machines[:3]...)
		s.waitUntilReady(s.machines[:3]...)
		keys := s.putProbes(s.machines[0])
		s.eraseMachines(s.machines[0])
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.expectProbes(3, keys)
	})
}

// The proposer, node 0, loses power and stays down. Nodes 1 and 2 restart, and node 3 starts for the first time.
func TestPowerLossAroundTheDecisionOfTheIncarnation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for messageCount, isDecided := int32(0), false; !isDecided && !t.Failed(); messageCount += 6 {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.eraseMachines(s.machines[4])
			s.reinstallMachines(s.machines[:4]...)
			s.dropHeldMessages()
			s.startMachines(s.machines[:3]...)
			time.Sleep(3900 * time.Millisecond)
			s.setRules(isolateNodeAfter(0, messageCount))
			time.Sleep(190 * time.Millisecond)
			isDecided = len(s.getPlacement(2).Branches) > 0
			s.crashMachines(s.machines...)
			s.dropHeldMessages()
			s.startMachines(s.machines[1:]...)
			keys := s.putProbes(s.machines[1:]...)
			s.waitUntilReady(s.machines[1:]...)
			keys = append(keys, s.putProbes(s.machines[1:]...)...)
			s.startAll()
			s.waitUntilReady(s.machines...)
			s.expectProbes(0, keys)
			if messageCount > 1000 {
				t.Error("node 0 decided no incarnation")
			}
		})
	}
}

// Until the first move, the cluster file alone says which gateways exist.
func TestGatewayIsRemovedFromTheClusterFile(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.seed = 0
	runScript(t, scenario, func(s *script) {
		s.backUpMachines(s.machines[:4]...)()
		s.startMachines(s.machines[:4]...)
		if actual := len(s.getPlacement(0).Nodes); actual != 4 {
			t.Errorf("expected 4 nodes, actual %d", actual)
		}
	})
}
