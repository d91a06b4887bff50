package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
)

// writeIntoLostBucket is like TestSetWithoutTheFenceAcceptsNoWriteIntoALostBucket, but absentNode reaches only the returning sets.
func writeIntoLostBucket(t *testing.T, absentNode layout.NodeIndex) (violation error) {
	runWorkload(t, new(newQuietScenario(topology{nodeCount: 16, disksPerNode: 1, setSize: 4, parity: 1})), func(w *workload) {
		c, ctx, name := w.cluster, context.Background(), "lost"
		for c.layout.LocateSet(0, name) != 2 {
			name += "x"
		}
		gateway, returning := c.getProcess(int(absentNode)), slices.Concat(c.getMachinesOfSet(1), c.getMachinesOfSet(3))
		c.requireNoError(gateway.Buckets.Create(ctx, name))
		key, originals := c.putIntoLastSet(gateway, name), map[*machine]*vfs.MemFS{}
		for _, m := range returning {
			originals[m] = c.copyStorage(m, 0)
		}
		c.setFilter(isolateNodes(absentNode))
		c.destroyDisks(c.machines[4:16]...)
		c.recoverSet(2, heal.RecoverOptions{}, absentNode)

		partition := append(slices.Clone(returning), c.machines[absentNode])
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
	return violation
}

func TestAbsentNodeWritesIntoNoLostBucket(t *testing.T) {
	t.Parallel()
	for name, absentNode := range map[string]layout.NodeIndex{"gateway": 16, "node of the table set": 3} {
		t.Run(name, func(t *testing.T) {
			if err := writeIntoLostBucket(t, absentNode); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// All storage nodes are formatted again, and the gateway has the table of the old cluster in its state directory.
func TestCachedTableOfAGatewayBlocksNoNewCluster(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.requireNoError(s.getProcess(4).Moves.SetPaused(context.Background(), false))
		time.Sleep(3 * time.Second)
		s.crashMachines(s.machines...)
		s.reinstallMachines(s.machines[:4]...)
		s.dropHeldMessages()
		s.startMachines(s.machines...)
		time.Sleep(time.Minute)
		s.requireNoError(s.getProcess(0).s3.CreateBucket(context.Background(), probeBucket))
	})
}

// raceBranchWithClusterRestart delays the branch of a recovery on node 4 until the set has regained its quorum and recorded a
// cluster restart. The nodes from firstUnaware on receive the branch first. With isInterrupted, the command gets no reply.
func (s *script) raceBranchWithClusterRestart(firstUnaware layout.NodeIndex, isInterrupted bool) {
	s.crashMachines(s.machines...)
	s.destroyDisks(s.machines[:2]...)
	s.startAll()
	time.Sleep(3 * time.Second)
	var isBranchSent atomic.Bool
	s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
		switch {
		case envelope.Method != tableExchangeMethod:
		case bytes.Contains(envelope.Payload, []byte(`"first_version":1`)):
			isBranchSent.Store(true)
			return rpctest.Hold
		case isBranchSent.Load() && envelope.To >= firstUnaware:
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
	var command sync.WaitGroup
	command.Go(func() { s.test.Log("the command returned", s.recoverWithout(4, 0)) })
	s.waitUntil("the branch is sent", isBranchSent.Load)
	clusterRestart := s.getPlacement(0).GetClusterRestart()
	command.Go(func() { _, _ = s.getProcess(0).Heal.RecoverSet(context.Background(), 0, heal.RecoverOptions{}) }) // The cluster restart may fail its last call.
	s.waitUntil("the cluster restart is recorded", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(node int) bool { return s.getPlacement(node).GetClusterRestart() == clusterRestart })
	})
	s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
		if isInterrupted && envelope.To == 4 {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
	command.Wait()
	s.setRules()
}

func TestBranchThatRacesWithAClusterRestartSplitsNoCluster(t *testing.T) {
	t.Parallel()
	for _, firstUnaware := range []layout.NodeIndex{3, 4} {
		t.Run(fmt.Sprint("firstUnaware=", firstUnaware), func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				s.raceBranchWithClusterRestart(firstUnaware, false)
				s.waitUntilReady(s.machines...)
				s.expectProbes(4, s.putProbes(s.machines...))
			})
		})
	}
}

// All drives are lost twice. One from before the first recovery is present at the second, and only the sync marks show that.
func TestSecondRecoveryRefusesAnExcludedDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newMarkingScenario(), func(s *script) {
		time.Sleep(5 * time.Second)
		original := s.backUp(0)
		s.destroyDisks(s.machines[:4]...)
		s.recoverSet(0, heal.RecoverOptions{})
		time.Sleep(5 * time.Second)
		s.destroyDisks(s.machines[:4]...)
		s.restore(s.machines[0], original)
		s.startAll()
		time.Sleep(5 * time.Second)
		s.expectError(s.recoverWithout(0, 0), heal.ErrRefused)
		s.destroyDisks(s.machines[0])
		s.recoverSet(0, heal.RecoverOptions{})
		s.expectProbes(4, s.putProbes(s.machines...))
	})
}

// The bucket is created after the backup, so only the cache of a node that keeps running has it afterwards.
func TestNodeThatRunsThroughARestoreForgetsItsBuckets(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ stoppedCount, restoredCount int }{"one node": {3, 4}, "one emptied node": {3, 3}, "all nodes": {0, 4}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				ctx, backups := context.Background(), make([]*vfs.MemFS, testCase.restoredCount)
				s.crashMachines(s.machines...)
				for node := range backups {
					backups[node] = s.backUp(node)
				}
				s.startAll()
				s.waitUntilReady(s.machines...)
				s.requireNoError(errors.Join(s.getProcess(3).Buckets.Create(ctx, "later"), putText(ctx, s.getProcess(3), "later", "key")))

				s.crashMachines(s.machines[:testCase.stoppedCount]...)
				for _, m := range s.machines[:4] {
					s.emptyDisks(m)
				}
				for node, backup := range backups {
					s.restore(s.machines[node], backup)
				}
				time.Sleep(5 * time.Second)
				s.startAll()
				time.Sleep(10 * time.Second)
				s.waitUntilReady(s.machines...)
				s.expectError(putText(ctx, s.getProcess(3), "later", "key"), bucket.ErrNotFound)
			})
		})
	}
}

// The peers vouch for the cluster restart, as they do if they have inherited it from the node before it noticed the restore.
func TestRestoredDriveOfARunningNodeChangesTheHistoryID(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		s.crashMachines(s.machines...)
		backup := s.backUp(3)
		s.startAll()
		s.waitUntilReady(s.machines...)
		previous := s.getPlacement(3).GetLineageID()
		s.replaceDisk(3, backup)
		s.waitUntil("the lineage id has changed", func() bool { return s.getPlacement(3).GetLineageID() != previous })
	})
}

func TestDriveThatMissedTheStartKeepsTheHistoryID(t *testing.T) {
	t.Parallel()
	for node := range 2 {
		runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
			late := s.machines[node]
			s.crashMachines(s.machines...)
			s.requireNoError(late.storage.Rename(late.paths[0], "/unmounted"))
			s.startAll()
			time.Sleep(10 * time.Second)
			expected := s.getPlacement(0).GetLineageID()
			s.requireNoError(late.storage.Rename("/unmounted", late.paths[0]))
			s.waitUntilReady(s.machines...)
			if time.Sleep(time.Second); s.getPlacement(0).GetLineageID() != expected {
				t.Errorf("node %d: expected lineage id %d, actual %d", node, expected, s.getPlacement(0).GetLineageID())
			}
		})
	}
}

func TestReplacedDriveKeepsTheHistoryID(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
		expected := s.getPlacement(0).GetLineageID()
		for node := range 4 {
			s.replaceDisk(node, nil)
			s.waitUntilReady(s.machines...)
		}
		if actual := s.getPlacement(0).GetLineageID(); actual != expected {
			t.Errorf("expected lineage id %d, actual %d", expected, actual)
		}
	})
}

// Nodes 4 and 5 restart without a link to the table nodes from firstUnreachable on. The gateway reaches every node.
func TestRestartedDisksCommitInAPartialPartition(t *testing.T) {
	t.Parallel()
	for _, firstUnreachable := range []layout.NodeIndex{2, 0} {
		t.Run(fmt.Sprint("firstUnreachable=", firstUnreachable), func(t *testing.T) {
			runScript(t, newQuietScenario(topologyTwoGroups), func(s *script) {
				s.setRules(func(envelope rpctest.Envelope) rpctest.Action {
					if low, high := min(envelope.From, envelope.To), max(envelope.From, envelope.To); low >= firstUnreachable && low < 4 && (high == 4 || high == 5) {
						return rpctest.Drop
					}
					return rpctest.Deliver
				})
				s.crashMachines(s.machines[4:6]...)
				s.startAll()
				time.Sleep(3 * time.Second)
				s.putIntoLastSet(s.getProcess(8), copyBucket)
			})
		})
	}
}

func TestNewHostsOfAddedNodesReachEveryTable(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startSplit()
		s.waitUntilMoved()
		s.crashMachines(s.machines...)
		s.startAll()
		var changes sync.WaitGroup
		for node := 5; node < len(s.machines); node++ {
			changes.Go(func() {
				s.getProcess(node).Tables.RecordHost(context.Background(), layout.Member{Host: fmt.Sprint("moved", node)})
			})
		}
		changes.Wait()
		s.waitUntilReady(s.machines...)
		for node, member := range s.getPlacement(0).Nodes[5:] {
			if member.Name != getNodeName(layout.NodeIndex(node+5)) || member.Host != fmt.Sprint("moved", node+5) || len(member.Drives) == 0 {
				t.Errorf("node %d: expected its new host with its name and drives, actual %+v", node+5, member)
			}
		}
	})
}
