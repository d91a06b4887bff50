//go:build reproductions

package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/testkit/knownbug"
)

// checkProbes returns an error if a GET of any of keys fails on node.
func (c *cluster) checkProbes(node int, keys []string) error {
	c.test.Helper()
	if len(keys) == 0 {
		c.test.Fatal("no write was acknowledged", c.describeDisks())
	}
	var failures []error
	for _, key := range keys {
		if _, _, err := c.getProcess(node).s3.GetObject(context.Background(), probeBucket, key); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("node %d cannot read %d of %d acknowledged keys: %w", node, len(failures), len(keys), failures[0])
}

// The backup is a block snapshot, which no creation stamp reveals. The gateway has the table from after a split,
// and is running before the restored nodes start.
func TestKnownBugRestoredNodesAdoptTheTableOfAnUnrestoredGateway(t *testing.T) {
	t.Parallel()
	var violation error
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putNumberedProbes(0, "key", 20)
		time.Sleep(time.Second)
		restoreMachines := s.backUpMachines(s.machines[:4]...)
		s.startSplit()
		s.waitUntilMoved()
		s.crashMachines(s.machines...)
		restoreMachines()
		s.startMachines(s.machines[4])
		s.startMachines(s.machines[:4]...)
		time.Sleep(time.Minute)
		violation = s.checkProbes(0, keys)
	})
	knownbug.ReportOutcome(t, "L1", violation)
}

// The removed nodes 0 to 3 are restored from block snapshots in a partition. They held the set with hash 0.
func TestKnownBugRestoredRemovedNodesServeClientsInAPartition(t *testing.T) {
	t.Parallel()
	var violation error
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		ctx, removed := context.Background(), s.machines[:4]
		s.requireNoError(putText(ctx, s.getProcess(4), copyBucket, "deleted"))
		time.Sleep(time.Second)
		restoreMachines := s.backUpMachines(removed...)
		s.startFullMove()
		s.waitUntilMoved()
		s.requireNoError(s.getProcess(4).s3.DeleteObject(ctx, copyBucket, "deleted"))
		restoreMachines()
		s.setRules(separateNodesBelow(4))
		s.startAll()
		time.Sleep(20 * time.Second)
		if _, _, err := s.getProcess(0).s3.GetObject(ctx, copyBucket, "deleted"); err == nil {
			violation = errors.New("node 0 returned a deleted object")
		}
		keys := s.putProbes(removed[0])
		s.setRules()
		if time.Sleep(20 * time.Second); len(keys) > 0 {
			violation = errors.Join(violation, s.checkProbes(5, keys))
		}
	})
	knownbug.ReportOutcome(t, "suspects-3", violation)
}

// As in TestLaterOfTwoRecoveriesOnDisjointNodesWins, but the clocks of the second recovery are an hour behind.
func TestKnownBugWrongClocksLetTheEarlierRecoveryWin(t *testing.T) {
	t.Parallel()
	recoverTwice := func(clockOffset time.Duration) (violation error) {
		runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
			first, second := s.machines[:4], s.machines[4:]
			s.recoverBehindAFullMove()
			s.crashMachines(first...)
			for _, m := range second {
				m.clockOffset.Store(int64(clockOffset))
			}
			s.eraseMachines(s.machines[5:7]...)
			s.startMachines(second...)
			s.recoverAllSets(5, first...)
			keys := s.putProbes(s.machines[5])
			s.expectProbes(5, keys)
			s.startAll()
			time.Sleep(20 * time.Second)
			for _, m := range s.machines {
				if m.clockOffset.Store(0); m.isReady() {
					violation = s.checkProbes(int(m.index), keys)
					return
				}
			}
			violation = errors.New("no node is ready")
		})
		return violation
	}
	if err := recoverTwice(0); err != nil {
		t.Fatal("with clockOffset=0:", err)
	}
	knownbug.ReportOutcome(t, "L3", recoverTwice(-time.Hour))
}

// Two old nodes die in a handoff before any copy has finished, and the new nodes restart.
func TestKnownBugTwoDeadSourcesBlockARecovery(t *testing.T) {
	t.Parallel()
	var violation error
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		dead := s.machines[2:4]
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, diskapi.ExportState.ID))
		time.Sleep(time.Second)
		s.crashMachines(s.machines[2:]...)
		s.dropHeldMessages()
		s.startMachines(s.machines[4:]...)
		time.Sleep(time.Minute)
		set := s.observeTable().Sets[0].ID
		if violation = s.recoverWithout(4, set, dead...); violation != nil {
			s.eraseMachines(dead...)
			s.recoverSet(set, heal.RecoverOptions{})
		}
	})
	knownbug.ReportOutcome(t, "tables-8", violation)
}

// KeepAccessKeys declares a move, and no node has evidence against it.
func TestKnownBugPartialRestoreIsAcceptedAsAMove(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, newCopyScenario(topologyTwoGroups), func(s *script) {
		s.putNumberedProbes(0, "key", 8)
		laterKeys := s.restoreSecondSet(s.takeBackup())
		_, err := s.runRestore(0, placement.RestoreOptions{KeepAccessKeys: true})
		if errors.Is(err, heal.ErrRefused) {
			return
		}
		s.requireNoError(err)
		s.waitUntilReady(s.machines...)
		violation = s.checkProbes(0, laterKeys)
	})
	knownbug.ReportOutcome(t, "restore-partial-as-move", violation)
}
