package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// This file enumerates node failures at each step of a move, and requires service while they last (I16).

// moveCaseStride is prime by default, so that it selects each step, each failure and different nodes.
var moveCaseStride = flag.Int("move-case-stride", 41, "TestFailureAtEachStepOfAMove runs one of this many cases")

// moveShape is a cluster and a change of its nodes. The first removedCount nodes leave.
type moveShape struct {
	topology
	addedCount, removedCount int
}

func listMoveShapes() []moveShape {
	return []moveShape{
		{topology3Plus1, 1, 0}, // The new node is the target of every disk index, in different children.
		{topology3Plus1, 4, 0},
		{topology3Plus1, 4, 4},
		{topology3Plus1, 2, 1},
		{topology{7, 4, 4, 1}, 1, 0}, // Old nodes are both sources and targets.
		{topology{6, 2, 4, 1}, 0, 1},
		{topology{4, 2, 8, 2}, 1, 0}, // A node holds two disks of a set.
		{topology5Plus2, 2, 0},       // Two nodes fail together.
	}
}

// moveStep stops a move by holding the calls of one method.
type moveStep struct {
	name       string
	heldMethod rpc.MethodID
}

func listMoveSteps() []moveStep {
	return []moveStep{
		{"copy", diskapi.ExportPayloads.ID}, {"switch", tableExchangeMethod}, {"seal", diskapi.ExportState.ID},
		{"last-changes", diskapi.ExportChanges.ID}, {"release", diskapi.Release.ID}, {"finish", moveReportMethod}, {"delete", 0},
	}
}

// nodeFailure is a kind of failure, with what ends it. A node without an end is lost, and is removed from the cluster.
type nodeFailure struct {
	name       string
	begin, end func(*cluster, *machine)
}

func listNodeFailures() []nodeFailure {
	replace := func(c *cluster, m *machine) {
		c.crash(m)
		c.emptyDisks(m)
		c.start(m)
	}
	return []nodeFailure{
		{"pause", (*cluster).pause, (*cluster).resume}, {"power-loss", (*cluster).crash, (*cluster).start},
		{"replacement", replace, (*cluster).start}, {"loss", (*cluster).crash, nil},
	}
}

func TestFailureAtEachStepOfAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	caseCount := 0
	for _, shape := range listMoveShapes() {
		for _, step := range listMoveSteps() {
			for _, failure := range listNodeFailures() {
				for firstFailed := range shape.nodeCount + shape.addedCount {
					if caseCount++; caseCount%*moveCaseStride != 0 {
						continue
					}
					seed := uint64(caseCount)
					name := fmt.Sprintf("%dx%d-parity%d-add%d-remove%d/%s/%s/%d",
						shape.nodeCount, shape.disksPerNode, shape.parity, shape.addedCount, shape.removedCount, step.name, failure.name, firstFailed)
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						scenario := newQuietScenario(shape.topology)
						// The last spare nodes take the place of lost ones. Objects have N - P data shards, so that they need every other disk.
						scenario.seed, scenario.spareNodeCount, scenario.settings.Storage.SmallObjectBytes = seed, shape.addedCount+shape.parity, 0
						scenario.settings.Maintenance.PurgeInterval, scenario.settings.Maintenance.OrphanInterval = time.Second, time.Second
						runScript(t, scenario, func(s *script) { (&moveScript{s}).failDuringMove(shape, step, failure, firstFailed) })
					})
				}
			}
		}
	}
}

// failDuringMove fails as many nodes as the plan tolerates: the one at firstFailed among old and added nodes, and those after it.
func (s *moveScript) failDuringMove(shape moveShape, step moveStep, failure nodeFailure, firstFailed int) {
	s.overwriteKeys()
	members, spares := s.getStorageMachines()[:shape.nodeCount+shape.addedCount], s.getStorageMachines()[shape.nodeCount+shape.addedCount:]
	s.setRules(matchAll(rpctest.Hold, diskapi.ExportPayloads.ID))
	plan := s.changeNodes(members[shape.nodeCount:], members[:shape.removedCount])
	s.runUntilStep(step)
	tolerance := slices.Min(plan.NodeTolerances[:])
	failed := slices.Concat(members, members)[firstFailed:][:tolerance]
	for _, m := range failed {
		failure.begin(s.cluster, m)
	}
	s.setRules()
	s.requireService(s.strict.gateways)
	time.Sleep(3 * time.Second) // Children that lack no disk purge, and clean up orphans.
	if failure.end == nil {
		holdsNoDisks := func(m *machine) bool { return s.observeTable().Nodes[m.index].State != layout.NodeActive }
		s.changeNodes(spares[:len(slices.DeleteFunc(slices.Clone(failed), holdsNoDisks))], failed)
	} else {
		for _, m := range failed {
			failure.end(s.cluster, m)
		}
	}
	s.requireMovedData(failed)
}

// requireMovedData requires the moves to finish, and the data to survive the loss of as many other nodes as had failed.
func (s *moveScript) requireMovedData(failed []*machine) {
	tolerance := len(failed)
	s.waitUntilMoved()
	s.waitUntilReady(slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process.Load() == nil })...)
	for _, node := range s.observeTable().StorageNodes() {
		if m := s.machines[node]; tolerance > 0 && !slices.Contains(failed, m) {
			tolerance--
			s.crash(m)
		}
	}
	s.readAndList(s.strict)
	runConcurrently(s.keys[12:], s.strict, func(c *client, key string) { c.getObject(key) })
}

func (s *moveScript) overwriteKeys() {
	runConcurrently(s.keys[:12], s.strict, func(c *client, key string) { c.putObject(key) })
	runConcurrently(s.keys[s.random.IntN(9):][:3], s.strict, func(c *client, key string) { c.deleteObject(key) })
}

// runUntilStep lets a move that is held in its copy go on to step. The parents take writes that no copy has at the switch.
func (s *moveScript) runUntilStep(step moveStep) {
	defer time.Sleep(100 * time.Millisecond)
	if step.heldMethod == diskapi.ExportPayloads.ID {
		return
	}
	s.runUntilSwitch()
	s.setRules(matchAll(rpctest.Hold, tableExchangeMethod), matchAll(rpctest.Hold, diskapi.ExportState.ID))
	s.overwriteKeys()
	if step.heldMethod != 0 {
		s.setRules(matchAll(rpctest.Hold, step.heldMethod))
		return
	}
	s.setRules()
	s.waitUntil("the handoffs are finished", func() bool { return len(s.observeTable().Handoffs) == 0 })
}

// requireService sends requests of each kind at once, with an operator's command that decides a table. All must succeed.
func (s *moveScript) requireService(gateways []*machine, moreRequests ...func(*client)) {
	var requests sync.WaitGroup
	for _, send := range append([]func(*client){
		s.readAndList,
		func(c *client) { c.listObjects(newListing(5)) },
		func(c *client) { c.scanBlocks() },
		func(c *client) { runConcurrently(s.keys[12:16], c, func(c *client, key string) { c.putObject(key) }) },
		func(c *client) { c.deleteObjects(s.keys[:2]...) },
		func(c *client) { c.uploadObject(s.keys[16]) },
		func(c *client) { c.copyOntoItself(scriptKey) },
		func(c *client) { c.sendLifecycleAction(createBucket); c.sendLifecycleAction(deleteBucket) },
		func(c *client) {
			_, _ = c.send(s.machines[s.scenario.nodeCount], "cluster resume", func(ctx context.Context, gateway *process) error { return gateway.Moves.SetPaused(ctx, false) })
		},
	}, moreRequests...) {
		sender := s.newStrictClient(gateways...)
		requests.Go(func() { send(sender) })
	}
	requests.Wait()
}
