package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/testkit/slowtest"
)

var (
	wideSeedCount     = flag.Uint64("wide-seeds", 3, "number of schedules of TestWideSeeds")
	wideMoveSeedCount = flag.Uint64("wide-move-seeds", 1, "number of schedules of TestWideMoveSeeds")
)

// mergedMethodIDs are the calls to intermediaries and owners for blocks, shared walks, barriers, reports, epochs and shared scans.
var mergedMethodIDs = []rpc.MethodID{72, 75, 77, 81, 82, 83, 84, 85, 86, 87}

// getMinWideTopology returns the smallest wide cluster at 3+1: 9 groups, or 2 in the scaled build.
func getMinWideTopology(t *testing.T) topology {
	for s := newQuietScenario(topology3Plus1); ; s.nodeCount += s.setSize {
		cluster, err := s.newLayout()
		if err != nil {
			t.Fatal(err)
		}
		if cluster.IsWide() {
			return s.topology
		}
	}
}

// addGridFaults makes about half of the faults follow the rows and columns.
func (s *scenario) addGridFaults() {
	kinds := []faultKind{{"column-outage", (*injector).stopColumn}, {"grid-partition", (*injector).blockGridLinks}, {"late-grid-messages", (*injector).delayGridMethod}}
	random := rand.New(rand.NewPCG(s.seed, 7))
	for range len(s.faults) {
		s.faults = append(s.faults, pick(random, kinds...))
	}
}

// stopColumn pauses or crashes one node of each group, as the loss of a rack does.
func (i *injector) stopColumn(m *machine) {
	placement, stop := i.observeTable(), pick(i.random, i.pauseNode, i.crashNode)
	column := grid.Router{Self: m.index}.GetColumn(placement)
	for _, group := range placement.Groups() {
		stop(i.machines[grid.GetCell(&group, column)])
	}
}

// blockGridLinks blocks links within the column of m, within all columns, or between the row of m and the others.
func (i *injector) blockGridLinks(m *machine) {
	placement, percent := i.observeTable(), pick(i.random, 30, 100)
	getColumn := func(node layout.NodeIndex) int { return grid.Router{Self: node}.GetColumn(placement) }
	getRow := func(node layout.NodeIndex) *layout.Group { return grid.Router{Self: node}.GetRow(placement) }
	isInScope := pick(i.random,
		func(from, to layout.NodeIndex) bool {
			return getColumn(from) == getColumn(m.index) && getColumn(to) == getColumn(from)
		},
		func(from, to layout.NodeIndex) bool { return getColumn(to) == getColumn(from) },
		func(from, to layout.NodeIndex) bool {
			return getRow(from) == getRow(m.index) && getRow(to) != getRow(from)
		},
	)
	i.blockWhere(func(from, to layout.NodeIndex) bool { return isInScope(from, to) && i.random.IntN(100) < percent })
}

// delayGridMethod holds the replies of a merged call, so that later requests arrive while an older result is in flight.
func (i *injector) delayGridMethod(m *machine) {
	i.disturbMessages(m, pick(i.random, mergedMethodIDs...), true, rpctest.Hold)
}

// drawWideScenario cycles through ordinary, conditional and versioned requests.
func drawWideScenario(seed uint64, hardware topology) scenario {
	s := drawScenario(seed)
	if seed%3 > 0 {
		s = drawConditionalScenario(seed)
	}
	if seed%3 == 2 {
		s.addVersions()
	}
	s.topology = hardware
	s.addGridFaults()
	return s
}

// TestWideSeeds runs random schedules on a cluster whose requests follow the grid.
func TestWideSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	hardware := getMinWideTopology(t)
	runSeeds(t, *wideSeedCount, func(seed uint64) scenario { return drawWideScenario(seed, hardware) })
}

// TestWideMoveSeeds adds and removes nodes of a cluster that is just wide, or one group short of that.
func TestWideMoveSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	hardware := getMinWideTopology(t)
	for seed := *firstSeed; seed < *firstSeed+*wideMoveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawMoveScenario(seed)
			s.topology, s.spareNodeCount = hardware, hardware.setSize
			s.nodeCount -= int(seed%2) * s.setSize
			s.addGridFaults()
			t.Log("coverage:", runMoveSchedule(t, s))
		})
	}
}
