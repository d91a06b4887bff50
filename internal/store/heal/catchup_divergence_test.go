package heal

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
)

// earlierReleaseTransport presents the disk of node 3 as one that last ran an earlier release, while isActive is set.
type earlierReleaseTransport struct {
	rpc.Transport
	isActive *atomic.Bool
	// Until serveTime, calls to node 3 fail, as they do while a node starts.
	serveTime time.Time
}

func (t earlierReleaseTransport) Start(call rpc.Call) {
	if call.Node == 3 && time.Now().Before(t.serveTime) {
		call.Done(rpc.ErrUnreachable)
		return
	}
	if status, isStatus := call.Reply.(*diskapi.Status); isStatus && call.Node == 3 && t.isActive.Load() {
		done := call.Done
		call.Done = func(err error) {
			status.Upgrade = diskapi.UpgradeNotStarted
			done(err)
		}
	}
	t.Transport.Start(call)
}

// A key is deleted after the backup. Disks 0 to 2 are restored, or merely restart, before disk 3 returns.
func TestDiskJoinsUnlessItMissedARestore(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		isRestored, hasEarlierRelease := variant%2 == 1, variant >= 2
		t.Run(fmt.Sprintf("isRestored=%t/hasEarlierRelease=%t", isRestored, hasEarlierRelease), func(t *testing.T) {
			var isUpgraded atomic.Bool
			options := testOptions{wrapTransport: func(inner rpc.Transport) rpc.Transport {
				return earlierReleaseTransport{inner, &isUpgraded, time.Now().Add(time.Second)}
			}}
			runCluster(t, options, func(c *testCluster) {
				stopAll := func() {
					for index := range layout.NodeIndex(4) {
						c.stopNode(index)
					}
				}
				c.writeValue("key", "1")
				time.Sleep(3 * time.Second)
				stopAll()
				var backups [4]*vfs.MemFS
				for index := range layout.NodeIndex(4) {
					backups[index] = c.copyNode(index)
					c.StartNode(index)
				}
				c.waitUntilReady()
				c.deleteKey("key")
				time.Sleep(3 * time.Second)
				stopAll()

				isUpgraded.Store(hasEarlierRelease)
				for index := range layout.NodeIndex(3) {
					if isRestored {
						c.Nodes[index].FS = backups[index]
					}
					c.StartNode(index)
				}
				for index := range layout.NodeIndex(3) {
					c.waitUntilVoting(index)
				}
				if c.StartNode(3); !isRestored {
					c.waitUntilReady()
					return
				}
				time.Sleep(10 * time.Second)
				c.expectValue("key", "1")

				stopAll()
				for index := range layout.NodeIndex(4) {
					c.StartNode(index)
				}
				time.Sleep(10 * time.Second)
				c.expectValue("key", "1")
				if actual := c.services[3].GetStatus()[0].Detail; actual != errDivergent.Error() {
					c.t.Errorf("expected the detail %q, actual %q", errDivergent, actual)
				}
				c.wipeNode(3)
				c.StartNode(3)
				c.waitUntilReady()
			})
		})
	}
}

// The lost disks had higher boot numbers than their replacements, and no purge has followed the recovery.
func TestExcludedDiskRevivesNothingAndStopsNoOther(t *testing.T) {
	t.Parallel()
	for _, restartsPeers := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsPeers=", restartsPeers), func(t *testing.T) {
			runCluster(t, testOptions{settings: Settings{PurgeInterval: time.Hour}}, func(c *testCluster) {
				restartAll := func(stop func(layout.NodeIndex)) {
					for index := range layout.NodeIndex(4) {
						stop(index)
					}
					for index := range layout.NodeIndex(4) {
						c.StartNode(index)
					}
				}
				for range 3 {
					restartAll(c.stopNode)
					c.waitUntilReady()
				}
				c.writeValue("lost", "1")
				time.Sleep(5 * time.Second)
				original := c.copyNode(0)
				restartAll(c.wipeNode)
				_, err := c.services[0].RecoverSet(c.t.Context(), 0, RecoverOptions{})
				c.check(err)
				c.writeValue("new", "2")
				time.Sleep(3 * time.Second)

				if c.restoreNode(0, original); restartsPeers {
					restartAll(c.stopNode)
				}
				time.Sleep(10 * time.Second)
				c.waitUntilReady()
				c.stopNode(1)
				c.expectValue("lost", "")
				c.expectValue("new", "2")
			})
		})
	}
}

// The given-up disk has a deletion of the bucket's name, in a higher slot than the creation after the first recovery.
func TestSecondRecoveryTakesNoBucketRecordFromAnExcludedDisk(t *testing.T) {
	t.Parallel()
	runCluster(t, testOptions{}, func(c *testCluster) {
		ctx := c.t.Context()
		c.check(c.buckets.Create(ctx, "name"))
		c.check(c.buckets.Delete(ctx, "name"))
		time.Sleep(5 * time.Second)
		original := c.copyNode(0)
		for index := range layout.NodeIndex(4) {
			c.wipeNode(index)
		}
		for index := range layout.NodeIndex(4) {
			c.StartNode(index)
		}
		_, err := c.services[2].RecoverSet(ctx, 0, RecoverOptions{})
		c.check(err)
		c.check(c.buckets.Create(ctx, "name"))
		time.Sleep(5 * time.Second)

		c.wipeNode(1)
		c.restoreNode(0, original)
		c.StartNode(1)
		// After an interrupted command, the disk is blank and still has its records.
		for _, isDryRun := range []bool{true, false} {
			time.Sleep(5 * time.Second)
			report, err := c.services[2].RecoverSet(ctx, 0, RecoverOptions{DryRun: isDryRun})
			if c.check(err); len(report.RestoredBuckets) > 0 {
				c.t.Errorf("isDryRun=%t: expected no restored bucket, actual %v", isDryRun, report.RestoredBuckets)
			}
			if isDryRun {
				c.check(c.Nodes[0].Host.MarkExcluded(ctx, getDiskID(0), c.inspectDisk(0).Head.BootID))
			}
		}
		_, err = c.buckets.Get(ctx, "name")
		c.check(err)
	})
}

func TestSurvivorIsNotExcludedByTheRecoveryThatAPeerFinishesFirst(t *testing.T) {
	const version = 7
	for name, test := range map[string]struct {
		recovery         *diskapi.RecoverRequest
		finishedRecovery uint64
		expected         bool
	}{
		"survivor":                        {&diskapi.RecoverRequest{Version: version, Survivors: newMask(0).With(1)}, version, false},
		"survivor of an earlier recovery": {&diskapi.RecoverRequest{Version: version, Survivors: newMask(0).With(1)}, version + 1, true},
		"no survivor":                     {&diskapi.RecoverRequest{Version: version, Survivors: newMask(1)}, version, true},
		"no request":                      {nil, version, true},
	} {
		attempt := &catchUp{own: &diskapi.Status{Integrity: diskapi.IntegrityIntact}, recovery: test.recovery}
		statuses := &replies[diskapi.Status]{disks: newMask(1)}
		statuses.byDisk[1] = &diskapi.Status{State: diskapi.State{WasComplete: true}, FinishedRecovery: test.finishedRecovery}
		if actual := attempt.isOwnDiskExcluded(statuses); actual != test.expected {
			t.Errorf("%s: isExcluded=%t, expected %t", name, actual, test.expected)
		}
	}
}
