//go:build reproductions

package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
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

// The gateway has the table from after a split, and is running before the restored nodes start.
func TestKnownBugRestoredNodesAdoptTheTableOfAnUnrestoredGateway(t *testing.T) {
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

// The removed nodes 0 to 3 are restored in a partition. They held the set with hash 0.
func TestKnownBugRestoredRemovedNodesServeClientsInAPartition(t *testing.T) {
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

// As in TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket, but the absent gateway reaches only the returning sets.
func TestKnownBugAbsentGatewayWritesIntoALostBucket(t *testing.T) {
	var violation error
	runWorkload(t, new(newQuietScenario(topology{nodeCount: 16, disksPerNode: 1, setSize: 4, parity: 1})), func(w *workload) {
		c, ctx, name := w.cluster, context.Background(), "lost"
		for c.layout.LocateSet(0, name) != 2 {
			name += "x"
		}
		gateway, returning := c.getProcess(16), slices.Concat(c.getMachinesOfSet(1), c.getMachinesOfSet(3))
		c.requireNoError(gateway.Buckets.Create(ctx, name))
		key, originals := c.putIntoLastSet(gateway, name), map[*machine]*vfs.MemFS{}
		for _, m := range returning {
			originals[m] = c.copyStorage(m, 0)
		}
		c.setFilter(isolateNodes(16))
		c.destroyDisks(c.machines[4:16]...)
		c.recoverSet(2, heal.RecoverOptions{}, 16)

		partition := append(slices.Clone(returning), c.machines[16])
		for _, m := range returning {
			c.crash(m)
			m.storage = originals[m]
		}
		c.setFilter(func(e rpctest.Envelope) rpctest.Action {
			if slices.Contains(partition, c.machines[e.From]) != slices.Contains(partition, c.machines[e.To]) {
				return rpctest.Drop
			}
			return rpctest.Deliver
		})
		c.startAll()
		time.Sleep(15 * time.Second)
		if _, err := gateway.s3.PutObject(ctx, name, key, []byte("new")); err != nil {
			c.test.Log("the PUT was refused:", err)
			return
		}
		c.setFilter(nil)
		time.Sleep(10 * time.Second)
		if _, err := c.getProcess(0).Objects.Head(ctx, name, key); errors.Is(err, bucket.ErrNotFound) {
			violation = fmt.Errorf("a PUT was acknowledged after the recovery, and its HEAD fails: %w", err)
		} else {
			c.requireNoError(err)
		}
	})
	knownbug.ReportOutcome(t, "suspects-6", violation)
}

// After a split, nodes 0 to 3 are formatted with the cluster file from before it, and start before the added nodes.
func TestKnownBugOutdatedClusterFileCreatesAnEmptyCluster(t *testing.T) {
	var violation error
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		keys := s.putProbes(s.machines[0])
		s.startSplit()
		s.waitUntilMoved()
		s.crashMachines(s.machines...)
		s.reinstallMachines(s.machines[:4]...)
		s.dropHeldMessages()
		s.startMachines(s.machines[:4]...)
		time.Sleep(20 * time.Second)
		if err := s.checkProbes(0, keys); s3client.GetErrorCode(err) == "NoSuchBucket" {
			violation = fmt.Errorf("the formatted nodes acknowledged %d new keys, and %w", len(s.putProbes(s.machines[0])), err)
		}
	})
	knownbug.ReportOutcome(t, "suspects-15", violation)
}

// As in TestLaterOfTwoRecoveriesOnDisjointNodesWins, but the clocks of the second recovery are an hour behind.
func TestKnownBugWrongClocksLetTheEarlierRecoveryWin(t *testing.T) {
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

// All storage nodes are formatted again, and the gateway has the table of the old cluster in its cache directory.
func TestKnownBugCachedTableOfAGatewayBlocksANewCluster(t *testing.T) {
	formatCluster := func(keepsCache bool) (violation error) {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), false))
			time.Sleep(3 * time.Second)
			if s.crashMachines(s.machines...); !keepsCache {
				s.eraseMachines(s.machines[4])
			}
			s.reinstallMachines(s.machines[:4]...)
			s.dropHeldMessages()
			s.startMachines(s.machines...)
			time.Sleep(time.Minute)
			if err := s.getProcess(0).s3.CreateBucket(context.Background(), probeBucket); err != nil {
				violation = fmt.Errorf("CreateBucket fails a minute after the start: %w", err)
			}
		})
		return violation
	}
	if err := formatCluster(false); err != nil {
		t.Fatal("with keepsCache=false:", err)
	}
	knownbug.ReportOutcome(t, "admin-8", formatCluster(true))
}
