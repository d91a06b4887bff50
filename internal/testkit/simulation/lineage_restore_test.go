package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// The tests in this file check that nodes with an old table of the right lineage serve no copy of the cluster (I17).

var skipTableConfirmation = sourceEdit{"store/placement/service.go", "options.Client.WaitUntilWritable = s.restart.waitUntilWritable\n\toptions.Disks.SetCommitCheck(s.restart.checkCommit)", ""}

var _ = registerMutations([]mutation{
	{"disks vote before a newer table can arrive", "TestRemovedNodesWithAnOldTableAcknowledgeNothingOfTheirOwn", []sourceEdit{
		{"store/placement/startup.go", "timing.Sleep(ctx, votingDelay)", "timing.Sleep(ctx, 0)"}, skipTableConfirmation,
	}},
	{"writes need no confirmed table", "TestRestoredNodesAcknowledgeNoWriteUnderAnUnconfirmedTable", []sourceEdit{skipTableConfirmation}},
})

// backUpMachines returns a function that crashes machines, and gives them their present files and the first cluster file.
func (s *script) backUpMachines(machines ...*machine) (restoreMachines func()) {
	backups := map[*machine]*vfs.MemFS{}
	for _, m := range machines {
		backups[m] = s.copyStorage(m, 0)
	}
	return func() {
		s.crashMachines(machines...)
		for m, backup := range backups {
			m.storage, m.hasFirstClusterFile = backup, int(m.index) < s.scenario.nodeCount
		}
		s.dropHeldMessages()
	}
}

func (c *cluster) listProbes(node int) (keys []string) {
	page, err := c.getProcess(node).s3.ListObjects(context.Background(), s3client.ListRequest{Bucket: probeBucket})
	c.requireNoError(err)
	for _, entry := range page.Objects {
		keys = append(keys, string(entry.Key))
	}
	return keys
}

func TestRemovedNodesWithAnOldTableAcknowledgeNothingOfTheirOwn(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isFormattedBy020 := range []bool{false, true} {
		// Odd seeds have the default incarnation. The delay varies the phase of the calls from the cluster.
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("isFormattedBy020=%t/seed=%d", isFormattedBy020, seed), func(t *testing.T) {
				scenario := newQuietScenario(topology3Plus1)
				scenario.seed = seed
				runMoveScript(t, scenario, func(s *moveScript) {
					removed := s.machines[:4]
					restoreMachines := s.backUpMachines(removed...)
					s.startFullMove()
					s.waitUntilMoved()
					s.crash(s.machines[8])
					restoreMachines()
					time.Sleep(time.Duration(seed) * 530 * time.Millisecond)
					for _, m := range removed {
						if isFormattedBy020 {
							s.eraseMachines(m)
							s.formatDisks(m, nil)
						}
						s.start(m)
					}
					var keys []string
					for range 30 {
						keys = append(keys, s.putProbes(removed[0])...)
						time.Sleep(50 * time.Millisecond)
					}
					s.expectProbes(5, append(keys, s.putProbes(s.machines[5])...))
				})
			})
		}
	}
}

// The restored nodes cannot know of the cluster during the partition, and fail to record their cluster restart, so they rejoin.
// Until then they must acknowledge no write, and what they cached during the partition must not outlast it.
func TestRestoredNodesAcknowledgeNoWriteUnderAnUnconfirmedTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, hasBucket := range []bool{false, true} {
		t.Run(fmt.Sprint("hasBucket=", hasBucket), func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				if hasBucket {
					s.putProbes(s.machines[4])
				}
				removed := s.machines[:4]
				restoreMachines := s.backUpMachines(removed...)
				s.startFullMove()
				s.waitUntilMoved()
				restoreMachines()
				s.setRules(separateNodesBelow(4), matchAll(rpctest.Drop, tableExchangeMethod))
				s.startAll()
				for _, m := range removed {
					s.waitUntil("the restored disk is healthy", m.process.Load().Heal.IsReady)
				}
				for range 3 {
					if keys := s.putProbes(removed...); len(keys) > 0 {
						t.Errorf("the restored nodes acknowledged the keys %v", keys)
					}
					if hasBucket {
						s.listProbes(0)
					}
					time.Sleep(time.Second)
				}
				s.setRules()
				time.Sleep(3 * time.Second)
				for range 2 {
					if hasBucket {
						if expected, actual := s.listProbes(5), s.listProbes(0); !slices.Equal(expected, actual) {
							t.Errorf("expected node 0 to list %v, actual %v", expected, actual)
						}
					}
					s.expectProbes(5, s.putProbes(removed...))
				}
			})
		})
	}
}

// The backup is from before a move and a recovery.
func TestWholeClusterIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restoreMachines := s.backUpMachines(s.machines...)
		s.recoverBehindAFullMove()
		s.startMachines(s.machines...)
		restoreMachines()
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.startSplit()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

// The added nodes are destroyed, and the first ones are restored. The gateway still has the table that removed them.
func TestUnconfirmedTableDeletesNoRestoredData(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		restored := s.machines[:4]
		restoreMachines := s.backUpMachines(restored...)
		s.startFullMove()
		s.waitUntilMoved()
		s.crashMachines(s.machines[5:]...)
		restoreMachines()
		s.startMachines(restored...)
		time.Sleep(time.Minute)
		for node := range restored {
			root, err := s.getProcess(node).Disks.GetRootDisk(0)
			if s.requireNoError(err); !root.GetState().WasComplete {
				t.Errorf("node %d deleted its disk, although the set that replaces it has no quorum", node)
			}
		}
		s.startAll()
		s.waitUntilMoved()
	})
}
