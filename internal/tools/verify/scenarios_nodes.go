package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/tools/history"
)

const (
	// quorumReportAge is how long a cached page may be served after the loss of
	// a quorum (I3), plus a second for the fault to take effect.
	quorumReportAge = 3 * time.Second
	// outageDuration leaves time for requests that wait for paused disks to be refused.
	outageDuration = 20 * time.Second
)

func getNodeScenarios() []Scenario {
	return []Scenario{
		{Name: "quick", Description: "one kill, pause, wiped disk, loss of quorum and full restart", run: runQuick, isExplicit: true},
		{Name: "kill", Description: "SIGKILL and restart every node in turn, as many at once as parity allows", run: runKill},
		{Name: "terminate", Description: "the same with SIGTERM", run: runTerminate},
		{Name: "pause", Description: "the same with SIGSTOP, then all nodes at once", run: runPause},
		{Name: "kill-all", Description: "SIGKILL all nodes at once, in mid-pass, three times", run: runKillAll},
		{Name: "partition", Description: "isolate nodes in both directions and in each one, then split the cluster in halves", run: runPartition},
		{Name: "beyond-parity", Description: "kill, pause or isolate one disk more than parity, with a warm cache", run: runBeyondParity},
		{Name: "paused-gateway", Description: "pause a gateway in mid-write for many clean-up intervals", run: runPausedGateway, gatewayCount: 1},
		{Name: "clock-skew", Description: "clocks an hour apart, which also jump, with restarts", run: runClockSkew},
		{Name: "wrong-clocks", Description: "the same on as many nodes as parity allows, where no token may expire", run: runWrongClocks},
		{Name: "random", Description: "overlapping kills, pauses, partitions and clock jumps, beyond parity too", run: runRandomFaults},
		{Name: "abandoned-writes", Description: "clients of a paused gateway time out, and write newer values elsewhere", run: runAbandonedWrites},
		{Name: "late-packets", Description: "the same while the clients' packets are dropped, so that their requests arrive after the close", run: runLatePackets},
		{Name: "repeated-completions", Description: "interrupt completions by closes and kills, and repeat them after a newer write", run: runRepeatedCompletions},
		{Name: "overlapping-faults", Description: "random faults of every kind at once, with partial and one-way links and concurrent operator commands", run: runOverlappingFaults},
	}
}

func runQuick(r *scenarioRun) {
	r.injectTolerableFault("kill", r.pickTolerableNodes(), r.Kill, r.Start)
	r.injectTolerableFault("pause", r.pickTolerableNodes(), r.Pause, r.Resume)
	r.replaceDisks(r.pickTolerableNodes(), true)
	r.injectOutage("kill", r.pickIntolerableNodes(), faultDuration, r.Kill, r.Start)
	r.restartInMidPass()
}

func runKill(r *scenarioRun) {
	for nodes := range r.iterateNodeBatches {
		r.injectTolerableFault("kill", nodes, r.Kill, r.Start)
	}
}

func runTerminate(r *scenarioRun) {
	for nodes := range r.iterateNodeBatches {
		r.injectTolerableFault("terminate", nodes, r.Terminate, r.Start)
	}
}

func runPause(r *scenarioRun) {
	for nodes := range r.iterateNodeBatches {
		r.injectTolerableFault("pause", nodes, r.Pause, r.Resume)
	}
	r.beginPhase("pause every node", "")
	r.Pause(r.allNodes)
	r.sleep(2 * faultDuration)
	r.recoverCluster(func() { r.Resume(r.allNodes) })
}

func runKillAll(r *scenarioRun) {
	for range 3 {
		r.restartInMidPass()
	}
}

func (r *scenarioRun) isolateNodes(nodes []int) {
	others := r.GetNodesExcept(nodes...)
	r.DropTraffic(nodes, others)
	r.DropTraffic(others, nodes)
}

func (r *scenarioRun) endPartitions([]int) { r.DropTraffic(r.allNodes, nil) }

func runPartition(r *scenarioRun) {
	r.injectTolerableFault("isolate", r.pickTolerableNodes(), r.isolateNodes, r.endPartitions)
	r.injectTolerableFault("drop traffic to", r.pickTolerableNodes(),
		func(nodes []int) { r.DropTraffic(nodes, r.GetNodesExcept(nodes...)) }, r.endPartitions)
	r.injectTolerableFault("drop traffic from", r.pickTolerableNodes(),
		func(nodes []int) { r.DropTraffic(r.GetNodesExcept(nodes...), nodes) }, r.endPartitions)
	setSize := r.CountDisksBySet(r.allNodes)[0]
	r.injectOutage("isolate", r.PickNodes(r.allNodes, setSize/2), outageDuration, r.isolateNodes, r.endPartitions)
}

// pickIntolerableNodes returns nodes that hold more disks of some set than its parity.
func (r *scenarioRun) pickIntolerableNodes() []int {
	nodes := r.pickTolerableNodes()
	return append(nodes, r.pickTolerableNodes(nodes...)[0])
}

// injectOutage requires 503 while a fault puts nodes out, and service after it.
func (r *scenarioRun) injectOutage(name string, nodes []int, duration time.Duration, inject, repair func([]int)) {
	expectation := history.AllRefused
	lostCounts := r.CountDisksBySet(nodes)
	for set := range r.CountDisksBySet(r.allNodes) {
		if lostCounts[set] <= r.parity {
			expectation = history.ListingsRefused
		}
	}
	r.expectRefusals(fmt.Sprint(name, " ", nodes), expectation, duration, func() { inject(nodes) })
	r.recoverCluster(func() { repair(nodes) })
}

// expectRefusals calls inject in the middle of a pass that is served from the
// cache, and then requires that pass and the load to be refused.
func (r *scenarioRun) expectRefusals(name string, expectation history.Expectation, duration time.Duration, inject func()) {
	pass := r.beginPass()
	defer pass.Record()
	r.beginPhase(name, "")
	inject()
	r.sleep(quorumReportAge)
	r.beginPhase("beyond parity", expectation)
	for end := time.Now().Add(duration); time.Now().Before(end) && r.ctx.Err() == nil; r.sleep(duration / 20) {
		r.require(pass.FetchPage(r.ctx) != nil, "a pass continued beyond parity")
	}
}

func runBeyondParity(r *scenarioRun) {
	r.injectOutage("kill", r.pickIntolerableNodes(), outageDuration, r.Kill, r.Start)
	r.injectOutage("pause", r.pickIntolerableNodes(), outageDuration, r.Pause, r.Resume)
	r.injectOutage("isolate", r.pickIntolerableNodes(), outageDuration, r.isolateNodes, r.endPartitions)
}

// runPausedGateway prefers a node without disks: orphaned prepares are cleaned
// up only while all disks of their set vote.
func runPausedGateway(r *scenarioRun) {
	gateway := r.allNodes[len(r.allNodes)-1:]
	for round := range 3 {
		r.beginPhase(fmt.Sprint("pause in mid-write ", gateway), history.Available, gateway...)
		const writerCount = 64
		var writers sync.WaitGroup
		var isPaused atomic.Bool
		var failureCount atomic.Int64
		getKey := func(writer int) string { return fmt.Sprintf("paused/%d/%d", round, writer) }
		for writer := range writerCount {
			writers.Go(func() {
				var err error
				for !isPaused.Load() && r.ctx.Err() == nil {
					err = r.load.PutThrough(r.ctx, gateway[0], getKey(writer), 100+writer%4*200_000)
				}
				if err != nil {
					failureCount.Add(1)
				}
			})
		}
		r.sleep(time.Second)
		r.Pause(gateway)
		isPaused.Store(true)
		// The tombstones of these deletes are purged before the gateway resumes.
		runningNodes := r.GetNodesExcept(gateway...)
		for writer := range writerCount / 2 {
			r.Abort(r.load.DeleteThrough(r.ctx, runningNodes[writer%len(runningNodes)], getKey(writer)))
		}
		r.sleep(8 * maintenanceInterval)
		r.recoverNodes(gateway, r.Resume)
		writers.Wait()
		r.addMeasurement("%d of %d writes failed after their gateway (%d disks) was paused for %v",
			failureCount.Load(), writerCount, len(r.Info.Nodes[gateway[0]].Disks), 8*maintenanceInterval)
	}
	r.checkRedundancy(gateway)
}

func runClockSkew(r *scenarioRun) {
	r.skewedClocks = true
	for round := range 3 {
		r.beginPhase("shift the clocks", history.Available)
		for _, node := range r.allNodes {
			r.SetClockOffset([]int{node}, time.Duration((node+round)%3-1)*time.Hour)
		}
		r.sleep(faultDuration)
		r.injectTolerableFault("kill", r.pickTolerableNodes(), r.Kill, r.Start)
	}
}

// runWrongClocks stays within the condition of G5, so it exempts no answer, and its final listing changes nodes.
func runWrongClocks(r *scenarioRun) {
	nodes := r.pickTolerableNodes()
	for round := range 3 {
		r.beginPhase(fmt.Sprint("shift the clocks of ", nodes), history.Available)
		for index, node := range nodes {
			r.SetClockOffset([]int{node}, time.Duration((index+round)%2*2-1)*time.Hour)
		}
		r.sleep(faultDuration)
		r.injectTolerableFault("kill", r.pickTolerableNodes(nodes...), r.Kill, r.Start)
	}
}

// runRandomFaults checks safety only, and that service returns afterwards.
func runRandomFaults(r *scenarioRun) {
	const roundCount, maxStepMilliseconds = 20, 1500
	random := rand.New(rand.NewPCG(r.options.Load.Seed, 1))
	sleepRandomly := func() { r.sleep(time.Duration(random.IntN(maxStepMilliseconds)) * time.Millisecond) }
	r.skewedClocks = true
	for range roundCount {
		var killed, paused, partitioned []int
		faultCount := 1 + random.IntN(r.parity+2)
		for _, node := range random.Perm(len(r.allNodes))[:min(faultCount, len(r.allNodes))] {
			target := []*[]int{&killed, &paused, &partitioned}[random.IntN(3)]
			*target = append(*target, node)
		}
		r.beginPhase(fmt.Sprintf("kill %v, pause %v, partition %v", killed, paused, partitioned), "")
		r.SetClockOffset([]int{random.IntN(len(r.allNodes))}, time.Duration(random.IntN(121)-60)*time.Minute)
		for _, node := range partitioned {
			peers := slices.DeleteFunc(r.GetNodesExcept(node), func(int) bool { return random.IntN(2) == 0 })
			r.DropTraffic([]int{node}, peers)
		}
		r.Pause(paused)
		sleepRandomly()
		r.Kill(killed)
		sleepRandomly()
		r.Start(killed)
		sleepRandomly()
		// A second crash interrupts the catch-up, which the other faults may be delaying.
		r.Kill(killed[:len(killed)/2])
		r.Start(killed)
		r.Resume(paused)
		r.DropTraffic(partitioned, nil)
		r.WaitUntilReady(killed)
	}
	r.recoverCluster(func() { r.SetClockOffset(r.allNodes, 0) })
}
