package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	overlappingRoundCount = 5
	overlappingStepCount  = 40
	maxStepInterval       = 600 * time.Millisecond
)

// overlappingFaults begins and ends faults one at a time, in random order, so that any of them can overlap.
type overlappingFaults struct {
	*scenarioRun
	random          *rand.Rand
	stopped, paused []int
	// jumpingNode is the only node whose clock is ever wrong by more than an hour.
	jumpingNode   int
	abandonedKeys []string

	commands                    sync.WaitGroup
	commandCount, acceptedCount atomic.Int64
}

// runOverlappingFaults checks safety throughout, and that service and redundancy return after each round. It wipes
// disks only when all are healed. Commands obey no such budget: the cluster must refuse those that it cannot afford.
func runOverlappingFaults(r *scenarioRun) {
	f := &overlappingFaults{scenarioRun: r, random: rand.New(rand.NewPCG(r.options.Load.Seed, 2)), jumpingNode: r.pickTolerableNodes()[0]}
	steps := []func(node int) string{
		f.killNode, f.pauseNode, f.pauseInMidWrite, f.restoreNode, f.restoreNode, f.restoreNode,
		f.dropSomeLinks, f.dropOutboundLinks, f.restoreLinks, f.restoreLinks,
		f.shiftClock, f.slowDisks, f.dropCache, f.replaceDisksAtOnce, f.retireAbsentDisks, f.scrubDisk,
	}
	r.skewedClocks = true
	for round := range overlappingRoundCount {
		r.beginPhase(fmt.Sprint("overlapping faults, round ", round+1), "")
		if round%2 == 1 {
			f.stopped = r.pickTolerableNodes()
			r.Kill(f.stopped)
			r.WipeDisks(f.stopped)
			r.reportProgress(fmt.Sprint("  kill and wipe ", f.stopped))
		}
		for step := 0; step < overlappingStepCount && r.ctx.Err() == nil; step++ {
			r.reportProgress("  " + pickOne(f.random, steps...)(pickOne(f.random, f.getResponsiveNodes()...)))
			r.sleep(time.Duration(f.random.Int64N(int64(maxStepInterval))))
		}
		r.recoverCluster(f.endFaults)
		r.readKeys(f.abandonedKeys)
		f.abandonedKeys = nil
	}
	r.addMeasurement("%d of %d operator commands were accepted, and %d writes were abandoned", f.acceptedCount.Load(), f.commandCount.Load(), r.abandonedWriteCount.Load())
	r.checkRedundancy(nil)
}

func pickOne[Value any](random *rand.Rand, choices ...Value) Value {
	return choices[random.IntN(len(choices))]
}

func (f *overlappingFaults) getResponsiveNodes() []int {
	return f.GetNodesExcept(slices.Concat(f.stopped, f.paused)...)
}

// mayStopNode lets a set lose its quorum, but not so far that nothing happens for most of a round.
func (f *overlappingFaults) mayStopNode() bool {
	return len(f.getResponsiveNodes()) > 1 && len(f.stopped)+len(f.paused) <= f.parity
}

func (f *overlappingFaults) killNode(node int) string {
	if !f.mayStopNode() {
		return f.restoreNode(node)
	}
	f.stopped = append(f.stopped, node)
	f.Kill([]int{node})
	return fmt.Sprint("kill ", node)
}

func (f *overlappingFaults) pauseNode(node int) string {
	if !f.mayStopNode() {
		return f.restoreNode(node)
	}
	f.paused = append(f.paused, node)
	f.Pause([]int{node})
	return fmt.Sprint("pause ", node)
}

func (f *overlappingFaults) pauseInMidWrite(node int) (description string) {
	f.abandonedKeys = append(f.abandonedKeys, f.abandonWrites(node, func() { description = f.pauseNode(node) })...)
	return description + " in mid-write"
}

// restoreNode starts or resumes one of the absent nodes.
func (f *overlappingFaults) restoreNode(int) string {
	absent := slices.Concat(f.stopped, f.paused)
	if len(absent) == 0 {
		return "no node is absent"
	}
	node := pickOne(f.random, absent...)
	f.Start([]int{node})
	f.Resume([]int{node})
	f.WaitUntilListening([]int{node})
	isRestored := func(other int) bool { return other == node }
	f.stopped, f.paused = slices.DeleteFunc(f.stopped, isRestored), slices.DeleteFunc(f.paused, isRestored)
	return fmt.Sprint("start or resume ", node)
}

func (f *overlappingFaults) drawSubset(nodes []int) []int {
	percent := pickOne(f.random, 20, 50, 100)
	return slices.DeleteFunc(nodes, func(int) bool { return f.random.IntN(100) >= percent })
}

func (f *overlappingFaults) dropSomeLinks(node int) string {
	senders := f.drawSubset(f.GetNodesExcept(node))
	f.DropTraffic([]int{node}, senders)
	return fmt.Sprint("drop the traffic from ", senders, " to ", node)
}

func (f *overlappingFaults) dropOutboundLinks(node int) string {
	receivers := f.drawSubset(slices.DeleteFunc(f.getResponsiveNodes(), func(other int) bool { return other == node }))
	f.DropTraffic(receivers, []int{node})
	return fmt.Sprint("drop the traffic from ", node, " to ", receivers)
}

func (f *overlappingFaults) restoreLinks(int) string {
	receivers := f.drawSubset(f.getResponsiveNodes())
	f.DropTraffic(receivers, nil)
	return fmt.Sprint("restore the traffic to ", receivers)
}

func (f *overlappingFaults) shiftClock(node int) string {
	const day = 24 * time.Hour
	offset := time.Duration(f.random.IntN(121)-60) * time.Minute
	if f.random.IntN(2) == 0 && slices.Contains(f.getResponsiveNodes(), f.jumpingNode) {
		node, offset = f.jumpingNode, pickOne(f.random, 0, -2*day, 8*day, 365*day)
	}
	f.SetClockOffset([]int{node}, offset)
	return fmt.Sprint("shift the clock of ", node, " by ", offset)
}

func (f *overlappingFaults) slowDisks(node int) string {
	f.SlowDisks([]int{node}, 10)
	return fmt.Sprint("slow the disks of ", node)
}

func (f *overlappingFaults) dropCache(node int) string {
	f.DropCaches([]int{node})
	return fmt.Sprint("drop the cache of ", node)
}

// startCommand sends command for each disk that owners have in set, each through a node of its own.
func (f *overlappingFaults) startCommand(command string, owners []int, set int) string {
	for _, owner := range owners {
		for _, disk := range f.Info.Nodes[owner].Disks {
			if receiver := pickOne(f.random, f.getResponsiveNodes()...); disk.Set == set {
				f.commandCount.Add(1)
				f.commands.Go(func() {
					if f.RunDiskCommand(command, receiver, owner, disk.Path) {
						f.acceptedCount.Add(1)
					}
				})
			}
		}
	}
	return fmt.Sprintf("%s the disks of %v in set %d", command, owners, set)
}

func (f *overlappingFaults) drawSet() int { return f.random.IntN(len(f.CountDisksBySet(f.allNodes))) }

func (f *overlappingFaults) replaceDisksAtOnce(int) string {
	return f.startCommand("replace", f.drawSubset(f.getResponsiveNodes()), f.drawSet())
}

// retireAbsentDisks includes node, which some receivers of the command may be unable to reach.
func (f *overlappingFaults) retireAbsentDisks(node int) string {
	return f.startCommand("retire", slices.Concat(f.stopped, f.paused, []int{node}), f.drawSet())
}

func (f *overlappingFaults) scrubDisk(node int) string {
	return f.startCommand("scrub", []int{node}, f.drawSet())
}

func (f *overlappingFaults) endFaults() {
	f.Start(f.stopped)
	f.Resume(f.paused)
	f.stopped, f.paused = nil, nil
	f.WaitUntilListening(f.allNodes)
	f.DropTraffic(f.allNodes, nil)
	f.SetClockOffset(f.allNodes, 0)
	f.SlowDisks(f.allNodes, 1)
	f.commands.Wait()
	// A node stays ready until it learns that its disk was retired.
	f.sleep(wipeDetectionTime)
}
