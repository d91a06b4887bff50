package simulation

import (
	"bytes"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/testkit/slowtest"
)

// interruptRecovery ends a recovery of the set with hash 0 on node 2 after only some nodes have received its branch. The exchanges then spread that.
func (s *script) interruptRecovery(absent ...*machine) {
	s.test.Helper()
	time.Sleep(10 * time.Second)
	s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == tableExchangeMethod && envelope.To == 0 && bytes.Contains(envelope.Payload, []byte(`"tentative"`)) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
	err := s.recoverWithout(2, s.getPlacement(2).LocateHash(0), absent...)
	s.setRules()
	if time.Sleep(time.Minute); err == nil || !s.getPlacement(0).IsTentative {
		s.test.Fatalf("expected a failed command and a tentative table, actual error %v and %+v", err, s.getPlacement(0).Lineage)
	}
}

// Node 3 misses the switch of a move and keeps running, so the restored nodes 0 to 2 can inherit its cluster restart.
// The operator gives up all other nodes, interrupts the recovery, and finds the backups of nodes 0 and 1.
func TestWritesAfterAnInterruptedRecoverySurviveTheReturnOfAbsentNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		absent := s.machines[4:]
		restoreFirstTwo, restoreThird := s.backUpMachines(s.machines[:2]...), s.backUpMachines(s.machines[2])
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(isolateNodes(3))
		time.Sleep(time.Minute)
		s.crashMachines(absent...)
		s.crashMachines(s.machines[:3]...)
		s.eraseMachines(s.machines[:2]...)
		restoreThird()
		s.startMachines(s.machines[:3]...)
		s.interruptRecovery(absent...)

		restoreFirstTwo()
		s.startMachines(s.machines[:2]...)
		time.Sleep(time.Minute)
		keys := s.putProbes(s.machines[:4]...)
		s.crashMachines(s.machines[3]) // Its pending handoff would pass these small objects on.
		s.startMachines(absent...)
		time.Sleep(time.Minute)
		s.expectProbes(0, keys)
		s.expectSuperseded(true, absent...)
	})
}

// The other set keeps its quorum and its running nodes throughout.
func TestNoWriteIsAcknowledgedUnderATentativeTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		gateway := s.machines[4]
		s.putProbes(gateway)
		lost := s.getMachinesOfSet(s.getPlacement(2).LocateHash(0))[:2]
		s.crashMachines(lost...)
		s.eraseMachines(lost...)
		s.startAll()
		s.interruptRecovery()
		if keys := s.putProbes(s.machines...); len(keys) > 0 {
			t.Errorf("expected no acknowledged write, actual %d", len(keys))
		}
		s.recoverAllSets(2)
		s.waitUntilReady(s.machines...)
		s.expectProbes(2, s.putProbes(gateway))
	})
}
