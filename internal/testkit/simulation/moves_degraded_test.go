package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/testkit/slowtest"
)

// This file combines a move with one slow, full, hung or absent disk (I16).

var _ = registerMutations([]mutation{
	{"hedged call waits for a paused node after ErrMoving", "TestListingsWaitForAHandoffAndNotForAPausedNode", []sourceEdit{
		{"cluster/hedge/call_group.go", "return err != nil && errors.Is(err, g.policy.RetryError)", "return false"},
	}},
})

// delayHandoffs switches a move, and keeps the disks of the first count targets from serving until the next setRules.
func (s *moveScript) delayHandoffs(count int) (holdReleases rule) {
	s.runUntilSwitch()
	holdReleases = matchRequests(rpctest.Hold, diskapi.Release.ID, func(envelope rpctest.Envelope) bool { return int(envelope.From) < 5+count })
	s.setRules(holdReleases)
	time.Sleep(100 * time.Millisecond)
	return holdReleases
}

func (c *cluster) hangFirstDrive(m *machine) {
	driveGate := &m.process.Load().fileSystem.firstDriveGate
	driveGate.close()
	c.test.Cleanup(driveGate.open)
}

// Disk 0 answers diskapi.ErrMoving throughout, so every quorum needs the slow disk.
func TestSlowDiskIsAwaitedDuringALongHandoff(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.delayHandoffs(1)
		s.requireNoError(s.getProcess(6).Disks.SetSlowdown("/disk0", 7000)) // Each call takes 700 ms.
		s.strict.putObject(scriptKey)
		s.strict.getObject(scriptKey)
		s.strict.listObjects(newListing(100))
	})
}

func TestOneFullDriveRefusesNoWriteInAHandoff(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.delayHandoffs(1)
		s.fillDrives(6)
		wait := startTask(func() bool { s.overwriteKeys(); return true })
		s.setRules()
		wait()
	})
}

// The upload begins when exactly Q disks serve. One of those fails after the last has handed off.
func TestUploadThatBeginsInAHandoffSurvivesANode(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		holdShards := matchRequestsTo(rpctest.Hold, diskapi.WriteSegment.ID, 6)
		s.setRules(s.delayHandoffs(1), holdShards)
		wait := startTask(func() bool { return s.strict.putContent(scriptKey, s.strict.newContentOfSize(shardFileObjectSize)) })
		s.setRules(holdShards)
		s.waitUntilChildrenVote()
		s.crash(s.machines[6])
		s.setRules()
		wait()
		s.strict.getObject(scriptKey)
	})
}

// Each node in turn is paused, so that it is once among the group's walkers, feed servers and sources of samples.
func TestListingsWaitForAHandoffAndNotForAPausedNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for paused := 5; paused < 9; paused++ {
		for _, delayedCount := range []int{1, 4} {
			t.Run(fmt.Sprintf("paused=%d,delayedCount=%d", paused, delayedCount), func(t *testing.T) {
				scenario := newQuietScenario(topology3Plus1)
				scenario.seed = 5 // The bucket's record is in the child that stays, so that the listings get as far as their walks.
				runMoveScript(t, scenario, func(s *moveScript) {
					s.startSplit()
					s.delayHandoffs(delayedCount)
					s.pause(s.machines[paused])
					var waits []func() bool
					for _, gateway := range s.machines[:5] {
						for _, send := range []func(*client){func(c *client) { c.listObjects(newListing(2)) }, (*client).scanBlocks, (*client).checkQuorum} {
							sender := s.newStrictClient(gateway)
							waits = append(waits, startTask(func() bool { send(sender); return true }))
						}
					}
					time.Sleep(3 * time.Second)
					s.setRules()
					for _, wait := range waits {
						wait()
					}
				})
			})
		}
	}
}

// checkQuorum runs the check that precedes each walk of a block and each cached page. Its reporters are the same in
// every run, unlike the walkers. It must end before its first call to a paused reporter times out.
func (c *client) checkQuorum() {
	m := c.drawGateway()
	c.timeout = changefeed.ReportMethod.Timeout - time.Millisecond
	_, _ = c.send(m, "check of the quorum", func(ctx context.Context, gateway *process) error {
		_, err := changefeed.NewClient(ctx, gateway.Client.Layout, gateway.Client.Transport, m.index).CheckQuorum(ctx)
		return err
	})
}

// The copy was current before it blocked in the write of a shard file.
func TestHungTargetIsReportedAndOmittedFromTheNextPlan(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.setRules(matchRequests(rpctest.Drop, diskapi.ExportState.ID, func(envelope rpctest.Envelope) bool { return envelope.From == 5 }))
		s.startSplit()
		time.Sleep(2 * time.Second)
		s.hangFirstDrive(s.machines[6])
		runConcurrently(s.keys[:8], s.strict, func(c *client, key string) { c.putContent(key, c.newContentOfSize(shardFileObjectSize)) })
		s.setRules()
		time.Sleep(30 * time.Second)
		if progress, err := s.getProcess(4).Moves.GatherProgress(context.Background(), getNodeName); !strings.Contains(progress.Obstacle, "node6") {
			t.Errorf("expected an obstacle on node6, actual %+v, error %v", progress, err)
		}
		s.changeNodes(nil, nil)
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

// The move must not wait for a failure that began before it and has been retired.
func TestMoveFinishesBesideRetiredDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, fail := range map[string]func(*cluster, *machine){"node": (*cluster).crash, "drive": (*cluster).hangFirstDrive} {
		for _, shape := range []moveShape{{topology{6, 2, 4, 1}, 0, 1}, {topology3Plus1, 1, 1}, {topology3Plus1, 4, 0}} {
			t.Run(fmt.Sprint(name, shape), func(t *testing.T) {
				scenario := newQuietScenario(shape.topology)
				scenario.settings.Maintenance.RetireAfter = time.Second
				runMoveScript(t, scenario, func(s *moveScript) {
					fail(s.cluster, s.machines[shape.nodeCount-1])
					time.Sleep(30 * time.Second)
					s.changeNodes(s.machines[shape.nodeCount+1:][:shape.addedCount], s.machines[:shape.removedCount])
					s.waitUntilMoved()
					s.readAndList(s.strict)
				})
			})
		}
	}
}

// The disk that takes over lacks payloads of its sibling's keys, which it hides and never rebuilds.
func TestHiddenMissingPayloadsDoNotDelayAHandoff(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportPayloads.ID))
		s.startSplit()
		s.fillDrives(1)
		s.overwriteKeys()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		time.Sleep(5 * time.Second)
		s.getProcess(1).fileSystem.isFull.Store(false)
		s.waitUntilReady(s.machines...)
		s.setRules()
		s.waitUntilMoved()
	})
}

// Disk 1 votes without its shard files, so the k-th shard is on the disk that awaits its handoff.
func TestReadWaitsForTheShardsOfADiskInAHandoff(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		time.Sleep(5 * time.Second) // All disks count as healthy, so k is N - P.
		s.strict.putContent(scriptKey, s.strict.newContentOfSize(shardFileObjectSize))
		s.startFullMove()
		s.delayHandoffs(1)
		for _, path := range listFiles(s.machines[6].storage, "/disk0") {
			if strings.Contains(path, "shards/") {
				s.requireNoError(s.machines[6].storage.Remove(path))
			}
		}
		wait := startTask(func() bool { s.readAndList(s.strict); return true })
		time.Sleep(time.Second)
		s.setRules()
		wait()
	})
}
