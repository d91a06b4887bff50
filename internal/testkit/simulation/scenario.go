package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
)

// topology is a cluster's hardware and erasure code.
type topology struct {
	nodeCount, disksPerNode, setSize, parity int
}

func (t topology) getCodeName() string { return fmt.Sprintf("%d+%d", t.setSize-t.parity, t.parity) }

// getNodeTolerance returns how many nodes hold at most P disks of any set.
func (t topology) getNodeTolerance() int { return t.parity * min(t.nodeCount, t.setSize) / t.setSize }

// selectTopology cycles through the topologies. Small ones are cheaper and reach the limits of a quorum more often.
func selectTopology(seed uint64) topology {
	switch seed % 20 {
	case 0:
		return []topology{{16, 1, 16, 4}, {8, 2, 16, 4}}[seed/20%2]
	case 1, 2:
		return topology{8, 1, 8, 2}
	case 3:
		return topology{4, 2, 8, 2}
	case 4, 5, 6:
		return topology{4, 2, 4, 1} // two sets
	case 7:
		return topology{8, 1, 4, 1} // two groups
	default:
		return topology{4, 1, 4, 1}
	}
}

// scenario is everything that a seed decides before the run.
type scenario struct {
	// keepsSyncMarks is false by default, as if every mark were lost, so that no other rule can rely on one.
	keepsSyncMarks bool
	// hasSyncMarksInCache puts the marks on the machine's storage, so that power losses and the faults of its cache directory affect them.
	hasSyncMarksInCache bool
	// hasCreationTimes is false by default, so that a restored directory looks like a block snapshot and no other rule can rely on its stamp.
	hasCreationTimes bool
	// pacesBackgroundWork is false by default, so that the latency of a fault does not slow the healing that a test waits for.
	pacesBackgroundWork bool
	topology
	seed          uint64
	profile       profile
	isShort       bool
	sampleSpacing int
	// spareNodeCount nodes follow the gateway. They have drives, and hold no data until they are added.
	spareNodeCount int
	settings       config.Settings
	conditions     rpctest.Conditions
	maxSyncDelay   time.Duration
	// cancelDelay is the time that a server needs to read the close of a connection.
	cancelDelay time.Duration
	proxyCount  int
	// proxyMemoryBytes is zero for the default.
	proxyMemoryBytes             int64
	hidesCloses, hasLargeObjects bool
	// hasRangedReads is set by addRangedReads.
	hasRangedReads bool
	isVersioned    bool

	// duration is the length of the phase with faults. The intervals are means.
	duration, faultInterval, requestInterval time.Duration
	clientCount, keyCount, hotKeyCount       int
	// Each run draws from its own subsets of faults and requests: rare combinations are then frequent in some runs.
	faults   []faultKind
	requests []requestKind
}

// shortPercent of the schedules are shortened (journal/decisions/tests/simulation.md), but none of the defaultSeedCount that every test run has.
const shortPercent, defaultSeedCount = 75, 40

// smallKeyCount keys fill about three blocks.
const smallKeyCount = 30

// neverRetire is a RetireAfter that no run reaches.
const neverRetire = 24 * time.Hour

// newQuietScenario returns a scenario without randomness, for scripted tests.
func newQuietScenario(hardware topology) scenario {
	settings := config.GetDefaultSettings()
	settings.Storage.DiskCacheBytes, settings.Maintenance.RetireAfter = config.MiB, neverRetire
	return scenario{
		topology: hardware, sampleSpacing: 1, settings: settings, keyCount: smallKeyCount, hotKeyCount: 1,
		conditions: rpctest.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: 200 * time.Microsecond, InlineProbability: 0.5},
	}
}

func drawScenario(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	s := newQuietScenario(selectTopology(seed))
	s.seed, s.sampleSpacing = seed, pick(random, 1, 1, 2)
	s.maxSyncDelay = pick(random, 0, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond)
	s.cancelDelay, s.hasLargeObjects = pick(random, 0, 100*time.Millisecond, 3*time.Second), random.IntN(2) == 0
	s.hidesCloses = random.IntN(3) == 0
	s.conditions.MaxDelay = pick(random, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
	s.conditions.SpikeProbability, s.conditions.MaxSpike = pick(random, 0, 0.002, 0.02), pick(random, 100*time.Millisecond, 3*time.Second)
	s.conditions.LossProbability, s.conditions.ResetProbability = pick(random, 0, 0, 0, 0.002), pick(random, 0, 0, 0.01, 0.05)

	listing, maintenance := &s.settings.Listing, &s.settings.Maintenance
	listing.MemoryCacheBytes = pick(random, 2*config.KiB, 8*config.KiB, config.MiB, config.MiB)
	listing.DiskCacheBytes = pick(random, 2*config.KiB, config.MiB)
	listing.ReadaheadBlocks, listing.Rewalk, listing.ScanAllDisks = pick(random, 0, 2, 8), random.IntN(4) == 0, random.IntN(4) == 0
	s.settings.Storage.SmallObjectBytes = pick[config.ByteSize](random, 0, 100, 16*config.KiB)
	maintenance.PurgeInterval = pick(random, 200*time.Millisecond, time.Second, 3*time.Second)
	maintenance.OrphanInterval = pick(random, 200*time.Millisecond, time.Second, time.Minute)
	maintenance.ScrubInterval = pick(random, 5*time.Second, time.Hour, time.Hour)
	maintenance.RetireAfter = pick(random, time.Second, neverRetire, neverRetire, neverRetire)

	s.duration = pick(random, 2*time.Second, 6*time.Second, 15*time.Second)
	s.faultInterval = s.duration / pick[time.Duration](random, 4, 10, 20)
	s.clientCount, s.hotKeyCount = 3+random.IntN(4), pick(random, 1, 3, 8)
	s.requestInterval = s.duration / 25
	s.faults, s.requests = drawSubset(random, listFaultKinds()), drawSubset(random, listRequestKinds())
	s.profile = pick(random, listProfiles()...)
	s.profile.apply(&s)
	if seed >= defaultSeedCount && s.keyCount == smallKeyCount && random.IntN(100) < shortPercent {
		s.shorten()
	}
	// The schedules without marks check the rules that must hold when the marks are lost.
	s.hasSyncMarksInCache = random.IntN(2) == 0
	// These are drawn last, which leaves the other settings of each seed as they are.
	for _, kind := range []faultKind{{"stop", (*injector).stopNode}, {"recover-command", (*injector).startRecovery}} {
		if random.IntN(3) == 0 {
			s.faults = append(s.faults, kind)
		}
	}
	return s
}

// shorten leaves a third of the requests. For the same CPU time, short schedules try more combinations of settings and
// faults, and check more recoveries. Only long ones reach states that take many faults in a row.
func (s *scenario) shorten() {
	s.isShort, s.duration, s.keyCount = true, s.duration/3, 20
	s.faultInterval = min(s.faultInterval, s.duration/4)
}

func (s *scenario) hasFault(name string) bool {
	return slices.ContainsFunc(s.faults, func(kind faultKind) bool { return kind.name == name })
}

func selectByName[Kind fmt.Stringer](kinds []Kind, names ...string) (selected []Kind) {
	for _, name := range names {
		selected = append(selected, kinds[slices.IndexFunc(kinds, func(kind Kind) bool { return kind.String() == name })])
	}
	return selected
}

func (s *scenario) newLayout() (*layout.Layout, error) { return layout.New(s.getShape()) }

func (s *scenario) getShape() layout.Shape {
	// The storage nodes are followed by a gateway without disks, and by the spare nodes.
	diskCounts := append(slices.Repeat([]int{s.disksPerNode}, s.nodeCount), make([]int, 1+s.spareNodeCount)...)
	return layout.Shape{DiskCounts: diskCounts, SetSize: s.setSize, Parity: s.parity, PlacementSeed: s.seed, SampleSpacing: s.sampleSpacing}
}

func (s *scenario) String() string {
	return fmt.Sprintf("seed=%d profile=%s topology=%+v duration=%v faults=%v requests=%v hidesCloses=%t maxSyncDelay=%v conditions=%+v listing=%+v maintenance=%+v",
		s.seed, s.profile.name, s.topology, s.duration, s.faults, s.requests, s.hidesCloses, s.maxSyncDelay, s.conditions, s.settings.Listing, s.settings.Maintenance)
}

func pick[Value any](random *rand.Rand, choices ...Value) Value {
	return choices[random.IntN(len(choices))]
}

// drawSubset returns about half of choices, and at least two.
func drawSubset[Value any](random *rand.Rand, choices []Value) (subset []Value) {
	for _, index := range random.Perm(len(choices)) {
		if len(subset) < 2 || random.IntN(2) == 0 {
			subset = append(subset, choices[index])
		}
	}
	return subset
}

func drawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}
