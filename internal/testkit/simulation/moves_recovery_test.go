package simulation

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// Two of a parent's four disks are lost. Small objects have two data shards, so a recovery must keep them all.
func TestMoveFinishesAfterARecoveryBeyondParity(t *testing.T) {
	t.Parallel()
	for _, isSwitched := range []bool{false, true} {
		t.Run(fmt.Sprint("isSwitched=", isSwitched), func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				if s.startSplit(); isSwitched {
					s.runUntilSwitch()
				} else {
					s.setRules(matchAll(rpctest.Drop, moveReportMethod))
					time.Sleep(2 * time.Second)
				}
				for _, m := range s.machines[1:3] {
					s.crash(m)
					s.emptyDisks(m)
				}
				s.setRules()
				for _, set := range s.observeTable().Sets {
					if report := s.recoverSet(set.ID, heal.RecoverOptions{}); len(report.Lost) != 0 {
						t.Errorf("set %d has lost %+v", set.ID, report.Lost)
					}
				}
				s.waitUntilMoved()
				s.readAndList(s.strict)
			})
		})
	}
}

// A retired disk misses a split, deletes and their purge. It returns with its old table, and has never been sealed.
func TestRetiredDiskReturnsAfterASplit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			scenario := newPurgingScenario()
			scenario.settings.Maintenance.RetireAfter = time.Second
			runMoveScript(t, scenario, func(s *moveScript) {
				s.startSplit()
				if s.setRules(isolateNodes(3)); isRestarted {
					s.crash(s.machines[3])
				}
				s.waitUntilMoved()
				runConcurrently(s.keys[:12], s.strict, func(c *client, key string) { c.deleteObject(key) })
				time.Sleep(5 * time.Second)
				s.setRules(isolateNodes(0))
				s.startAll()
				for range 20 {
					time.Sleep(200 * time.Millisecond)
					s.readAndList(s.tolerant)
				}
				s.setRules()
				s.waitUntilMoved()
				s.waitUntilReady(s.machines...)
				s.crash(s.machines[1])
				s.readAndList(s.strict)
			})
		})
	}
}
