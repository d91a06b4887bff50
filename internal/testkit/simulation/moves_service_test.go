package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/testkit/slowtest"
)

// This file samples what TestFailureAtEachStepOfAMove omits: failed drives, restores, slow handoffs, failures that
// outlast a retirement, second plans, wide sets, and storage nodes and proxies as gateways (I16).

var serviceSeedCount = flag.Uint64("service-seeds", 4, "number of consecutive seeds that TestServiceDuringMoveSeeds runs")

func TestServiceDuringMoveSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*serviceSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			shape := pick(random, append(listMoveShapes(), moveShape{topology{8, 1, 8, 2}, 8, 0}, moveShape{topology{4, 2, 4, 1}, 4, 4})...)
			if seed%50 == 49 {
				shape = moveShape{topology{16, 1, 16, 4}, pick(random, 4, 16), 0}
			}
			scenario := newQuietScenario(shape.topology)
			scenario.seed, scenario.spareNodeCount, scenario.proxyCount = seed, shape.addedCount+1, 1
			storage, maintenance := &scenario.settings.Storage, &scenario.settings.Maintenance
			storage.SmallObjectBytes = pick(random, 0, storage.SmallObjectBytes)
			maintenance.PurgeInterval, maintenance.RetireAfter = time.Second, pick(random, 5*time.Second, neverRetire)
			runScript(t, scenario, func(s *script) { (&moveScript{s}).drawFailureDuringMove(random, shape) })
		})
	}
}

func listDriveFailures() []nodeFailure {
	getFileSystem := func(m *machine) *slowFileSystem { return m.process.Load().fileSystem }
	setFailing := func(isFailing bool) func(*cluster, *machine) {
		return func(_ *cluster, m *machine) { getFileSystem(m).isFirstDriveFailing.Store(isFailing) }
	}
	setFull := func(isFull bool) func(*cluster, *machine) {
		return func(_ *cluster, m *machine) { getFileSystem(m).isFull.Store(isFull) }
	}
	return []nodeFailure{
		{"hung-drive", (*cluster).hangFirstDrive, func(_ *cluster, m *machine) { getFileSystem(m).firstDriveGate.open() }},
		{"failing-drive", setFailing(true), setFailing(false)}, {"full-drive", setFull(true), setFull(false)},
	}
}

// drawFailureDuringMove requires service at the start of a failure, during it and at its end, and then the end of the move.
func (s *moveScript) drawFailureDuringMove(random *rand.Rand, shape moveShape) {
	members := s.getStorageMachines()[:shape.nodeCount+shape.addedCount]
	var failed []*machine
	failedIndexes := random.Perm(len(members))[:shape.getNodeTolerance()]
	for _, index := range failedIndexes {
		failed = append(failed, members[index])
	}
	applyToFailed := func(apply func(*cluster, *machine)) {
		for _, m := range failed {
			apply(s.cluster, m)
		}
	}
	backups := map[*machine][]*vfs.MemFS{}
	backUp := func(c *cluster, m *machine) { backups[m] = append(backups[m], c.copyStorage(m, 0)) }
	restore := func(c *cluster, m *machine) {
		c.crash(m)
		c.restore(m, pick(random, backups[m]...))
		c.start(m)
	}
	failure := pick(random, slices.Concat(listNodeFailures()[:1], listNodeFailures()[:3], listDriveFailures(), []nodeFailure{
		{"restore", restore, (*cluster).start}, {"outage-and-restore", (*cluster).crash, restore}, {"late-restore", (*cluster).start, restore},
	})...)
	// A request fails with its gateway, and a proxy may choose a paused one.
	gateways := slices.DeleteFunc(slices.Concat(s.machines, s.proxies, s.proxies), func(m *machine) bool {
		return slices.Contains(failed, m) && !strings.HasSuffix(failure.name, "-drive") || m.isProxy() && failure.name == "pause"
	})
	requireService := func() bool {
		s.requireService(gateways,
			func(c *client) { c.listObjects(c.drawListing()) },
			func(c *client) { c.putContent(s.keys[17], c.newContentOfSize(shardFileObjectSize)) },
			func(c *client) { c.copyToNewKey(s.keys[20]) })
		return true
	}
	step, handoffDelay := pick(random, listMoveSteps()...), pick(random, 0, 100*time.Millisecond, time.Second, 3*time.Second)
	s.test.Logf("shape=%v, failure=%s, failedIndexes=%v, step=%s, handoffDelay=%v", shape, failure.name, failedIndexes, step.name, handoffDelay)

	s.overwriteKeys()
	applyToFailed(backUp)
	s.strict.putContent(s.keys[20], s.strict.newContentOfSize(shardFileObjectSize))
	s.setRules(matchAll(rpctest.Hold, diskapi.ExportPayloads.ID))
	s.changeNodes(members[shape.nodeCount:], members[:shape.removedCount])
	requireService()
	s.runUntilStep(step)
	applyToFailed(backUp)
	applyToFailed(failure.begin)
	wait := startTask(requireService)
	time.Sleep(handoffDelay)
	s.setRules()
	wait()
	if err := s.drawMoveCommand(random); err != nil && !errors.Is(err, heal.ErrRefused) {
		s.test.Error(err)
	}
	time.Sleep(pick(random, time.Second, 10*time.Second, 30*time.Second))
	requireService()
	applyToFailed(failure.end)
	if requireService(); random.IntN(3) == 0 {
		for _, m := range s.machines {
			s.crash(m)
		}
		s.startAll()
	}
	s.requireMovedData(failed)
}

// drawMoveCommand cancels the moves, or balances, or adds one more node, or does nothing.
func (s *moveScript) drawMoveCommand(random *rand.Rand) (err error) {
	switch moves := s.getProcess(s.scenario.nodeCount).Moves; random.IntN(5) {
	case 0:
		err = moves.CancelMoves(context.Background())
	case 1, 2:
		_, err = moves.ApplyChange(context.Background(), newChange(s.machines[len(s.machines)-random.IntN(2):], nil))
	}
	return err
}
