package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/tools/faults"
	"shardwalk/internal/tools/history"
)

const (
	// movingStepCount faults begin or end while sets are copied, and as many again after the switch.
	movingStepCount = 10
	// switchTimeout bounds the wait for a switch, which the polls may miss.
	switchTimeout      = 20 * time.Second
	switchPollInterval = 2 * time.Millisecond
)

func getMoveScenarios() []Scenario {
	return []Scenario{{
		Name: "grow-and-shrink", Description: "add and remove nodes: without faults, then with overlapping faults, wiped disks and a kill of every node at a switch",
		settings: config.Overrides{"maintenance.move_bytes_per_second": "64MiB"}, run: runGrowAndShrink, hasSpareNodes: true,
	}}
}

func runGrowAndShrink(r *scenarioRun) {
	spares := slices.DeleteFunc(slices.Clone(r.allNodes), func(node int) bool {
		return len(r.Info.Nodes[node].Disks) == 0 || len(r.CountDisksBySet([]int{node})) > 0
	})
	originals := slices.DeleteFunc(r.GetNodesExcept(spares...), func(node int) bool { return len(r.Info.Nodes[node].Disks) == 0 })
	if len(spares) < len(originals) {
		r.Abort(fmt.Errorf("%w: the scenario needs a cluster of its own, with spare nodes", faults.ErrUnsupported))
		return
	}
	r.moveWithoutFaults("add", spares, nil)
	r.moveWithoutFaults("remove", nil, spares)

	f := &overlappingFaults{scenarioRun: r, random: rand.New(rand.NewPCG(r.options.Load.Seed, 3))}
	f.moveWithFaults("add the spare nodes", spares, nil, func() {
		r.reportProgress("  kill every node")
		r.Kill(r.allNodes)
		r.Start(r.allNodes)
		r.WaitUntilListening(r.allNodes)
	})
	f.moveWithFaults("remove the original nodes", nil, originals, f.wipeTolerableNodes)
	r.readDuringFault("kill the removed nodes", originals, r.Kill, r.Start)
	r.checkRedundancy(originals)
}

// moveWithoutFaults requires every request to succeed throughout a change.
func (r *scenarioRun) moveWithoutFaults(verb string, added, removed []int) {
	r.beginPhase(verb+" the spare nodes", history.Available)
	start := time.Now()
	r.ChangeNodes(added, removed)
	r.WaitUntilMoved()
	r.addMeasurement("it took %v to %s %d nodes", time.Since(start).Round(10*time.Millisecond), verb, len(added)+len(removed))
}

// moveWithFaults wipes disks and injects overlapping faults while sets are copied, and calls atSwitch in the first handoff.
func (f *overlappingFaults) moveWithFaults(name string, added, removed []int, atSwitch func()) {
	f.WaitUntilReady(f.allNodes)
	f.beginPhase(name+" under faults", "")
	f.ChangeNodes(added, removed)
	f.wipeTolerableNodes()
	f.injectMovingFaults()
	f.Start(f.stopped)
	f.Resume(f.paused)
	f.WaitUntilListening(f.allNodes)
	f.DropTraffic(f.allNodes, nil)
	// The pause keeps the switch back until the disks have healed, so that atSwitch may wipe others.
	f.RunMoveOperation(admin.PauseMoves)
	f.endFaults()
	f.WaitUntilReady(f.allNodes)
	f.RunMoveOperation(admin.ResumeMoves)
	hasHandoff := false
	for start := time.Now(); !hasHandoff && time.Since(start) < switchTimeout && f.ctx.Err() == nil; f.sleep(switchPollInterval) {
		hasHandoff = f.RefreshTable(0)
	}
	f.addMeasurement("%s: the faults after the copy began in a handoff: %t", name, hasHandoff)
	atSwitch()
	f.injectMovingFaults()
	f.recoverCluster(f.endFaults)
	f.WaitUntilMoved()
}

func (f *overlappingFaults) wipeTolerableNodes() {
	f.stopped = f.pickTolerableNodes()
	f.Kill(f.stopped)
	f.WipeDisks(f.stopped)
	f.reportProgress(fmt.Sprint("  kill and wipe ", f.stopped))
}

func (f *overlappingFaults) injectMovingFaults() {
	steps := []func(node int) string{
		f.killNode, f.pauseNode, f.restoreNode, f.restoreNode, f.restoreNode, f.dropSomeLinks, f.dropOutboundLinks, f.restoreLinks, f.slowDisks, f.dropCache,
	}
	for step := 0; step < movingStepCount && f.ctx.Err() == nil; step++ {
		f.reportProgress("  " + pickOne(f.random, steps...)(pickOne(f.random, f.getResponsiveNodes()...)))
		f.sleep(time.Duration(f.random.Int64N(int64(maxStepInterval))))
	}
}
