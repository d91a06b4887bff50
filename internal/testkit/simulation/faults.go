package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

type faultKind struct {
	name   string
	inject func(*injector, *machine)
}

func (k faultKind) String() string { return k.name }

func listFaultKinds() []faultKind {
	return []faultKind{
		{"crash", (*injector).crashNode},
		{"crash-all", (*injector).crashAllNodes},
		{"pause", (*injector).pauseNode},
		{"partition", (*injector).partitionNodes},
		{"one-way-partition", (*injector).blockLinks},
		{"partial-commits", (*injector).disturbCommits},
		{"late-messages", (*injector).disturbMethod},
		{"late-scans", (*injector).delayScans},
		{"wipe", (*injector).wipeNode},
		{"restore", (*injector).restoreNode},
		{"corrupt", (*injector).corruptDisk},
		{"io-error", (*injector).failSync},
		{"slow-disk", (*injector).slowDownDisk},
		{"full-disk", (*injector).fillDisk},
		{"swapped-disks", (*injector).swapDisks},
		{"cache-loss", (*injector).damageCache},
		{"clock-skew", (*injector).skewClock},
	}
}

// injector injects a run's faults. Crashes, pauses and network faults are unlimited, since they may cost
// only time. Loss of stored data stays within the parity: see mayDamage.
type injector struct {
	*cluster
	// repairs holds the ends of the faults in progress, by time.
	repairs []repair
	filters []rpctest.Filter
	// messageSignal receives a value when a message of awaitedMethod arrives.
	awaitedMethod atomic.Uint32
	messageSignal chan struct{}
	backups       map[*machine][]*vfs.MemFS
	// damageTimes has the nodes that have lost data and are not known to have healed.
	damageTimes map[*machine]time.Time
	// isCorrupt has the nodes whose files may have flipped bits. Readiness does not show that those are gone.
	isCorrupt       map[*machine]bool
	lastRepairTime  time.Time
	hasSkewedClocks bool
	counts          map[string]int
}

type repair struct {
	dueTime time.Time
	run     func()
}

func newInjector(c *cluster) *injector {
	return &injector{
		cluster: c, backups: map[*machine][]*vfs.MemFS{}, damageTimes: map[*machine]time.Time{},
		isCorrupt: map[*machine]bool{}, counts: map[string]int{}, messageSignal: make(chan struct{}),
	}
}

// injectFaults runs the phase with faults. Those in progress at its end last until endFaults.
func (i *injector) injectFaults() {
	i.network.SetConditions(i.scenario.conditions)
	i.filters = []rpctest.Filter{i.signalMessage}
	i.applyFilters()
	endTime := time.Now().Add(i.scenario.duration)
	takesBackups := slices.ContainsFunc(i.scenario.faults, func(kind faultKind) bool { return kind.name == "restore" })
	for time.Now().Before(endTime) {
		if takesBackups {
			source := pick(i.random, i.getStorageMachines()...)
			if !i.isCorrupt[source] {
				i.trace.addEvent("back up node %d", source.index)
				i.backups[source] = append(i.backups[source], i.copyStorage(source, 0))
			}
		}
		i.runRepairsUntil(time.Now().Add(drawInterval(i.random, i.scenario.faultInterval)))
		if i.random.IntN(2) == 0 {
			i.waitForMessage(pick(i.random, diskapi.Commit.ID, diskapi.Commit.ID, diskapi.WriteBack.ID, diskapi.Register.ID, diskapi.Advance.ID, diskapi.Scan.ID))
		}
		kind := pick(i.random, i.scenario.faults...)
		i.counts[kind.name]++
		kind.inject(i, pick(i.random, i.machines...))
	}
}

func (i *injector) runRepairsUntil(endTime time.Time) {
	for len(i.repairs) > 0 && i.repairs[0].dueTime.Before(endTime) {
		time.Sleep(time.Until(i.repairs[0].dueTime))
		i.runNextRepair()
	}
	time.Sleep(time.Until(endTime))
}

// waitForMessage aligns the next fault with a step of the protocol, which a random time would rarely interrupt.
func (i *injector) waitForMessage(method rpc.MethodID) {
	i.awaitedMethod.Store(uint32(method))
	defer i.awaitedMethod.Store(0)
	select {
	case <-i.messageSignal:
		time.Sleep(drawInterval(i.random, pick(i.random, 0, i.scenario.conditions.MaxDelay)))
	case <-time.After(i.scenario.faultInterval):
	}
}

func (i *injector) signalMessage(envelope rpctest.Envelope) rpctest.Action {
	if uint32(envelope.Method) == i.awaitedMethod.Load() {
		select {
		case i.messageSignal <- struct{}{}:
		default:
		}
	}
	return rpctest.Deliver
}

func (i *injector) runNextRepair() {
	next := i.repairs[0]
	i.repairs, i.lastRepairTime = i.repairs[1:], time.Now()
	next.run()
}

func (i *injector) scheduleRepair(run func()) {
	duration := drawInterval(i.random, pick(i.random, 20*time.Millisecond, i.scenario.faultInterval, 3*i.scenario.faultInterval))
	i.repairs = append(i.repairs, repair{time.Now().Add(duration), run})
	slices.SortStableFunc(i.repairs, func(a, b repair) int { return a.dueTime.Compare(b.dueTime) })
}

// endFaults restores the network, the clocks and the power.
func (i *injector) endFaults() {
	for len(i.repairs) > 0 {
		i.runNextRepair()
	}
	i.network.SetConditions(newQuietScenario(i.scenario.topology).conditions)
	for _, m := range i.machines {
		m.clockOffset.Store(0)
		if running := m.process.Load(); running != nil {
			running.fileSystem.failsNextSync.Store(false)
		}
	}
	i.trace.addEvent("all faults have ended")
}

func (i *injector) crashNode(m *machine) {
	i.crash(m)
	i.scheduleRepair(func() { i.start(m) })
}

func (i *injector) crashAllNodes(*machine) {
	for _, m := range i.machines {
		i.crash(m)
	}
	i.scheduleRepair(i.startAll)
}

func (i *injector) pauseNode(m *machine) {
	i.trace.addEvent("pause node %d", m.index)
	i.network.Pause(m.index)
	i.scheduleRepair(func() {
		i.trace.addEvent("resume node %d", m.index)
		i.network.Resume(m.index)
	})
}

// drawMinority returns m and often more nodes, usually no more than the cluster tolerates.
func (i *injector) drawMinority(m *machine) []layout.NodeIndex {
	nodes := []layout.NodeIndex{m.index}
	for range i.random.IntN(i.scenario.getNodeTolerance() + pick(i.random, 0, 0, 0, 1)) {
		nodes = append(nodes, pick(i.random, i.machines...).index)
	}
	return nodes
}

func (i *injector) blockWhere(isBlocked func(from, to layout.NodeIndex) bool) {
	var links [][2]layout.NodeIndex
	for _, from := range i.machines {
		for _, to := range i.machines {
			if from != to && isBlocked(from.index, to.index) {
				links = append(links, [2]layout.NodeIndex{from.index, to.index})
				i.network.Block(from.index, to.index)
			}
		}
	}
	i.trace.addEvent("block links %v", links)
	i.scheduleRepair(func() {
		i.trace.addEvent("unblock links %v", links)
		for _, link := range links {
			i.network.Unblock(link[0], link[1])
		}
	})
}

func (i *injector) partitionNodes(m *machine) {
	side := i.drawMinority(m)
	i.blockWhere(func(from, to layout.NodeIndex) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (i *injector) blockLinks(m *machine) {
	side, isOutbound, percent := i.drawMinority(m), i.random.IntN(2) == 0, pick(i.random, 50, 100)
	i.blockWhere(func(from, to layout.NodeIndex) bool {
		if !isOutbound {
			from = to
		}
		return slices.Contains(side, from) && i.random.IntN(100) < percent
	})
}

// disturbCommits leaves writes on some disks only, or delays their commits beyond purges and clean-ups.
func (i *injector) disturbCommits(m *machine) {
	i.disturbMessages(m, diskapi.Commit.ID, false, pick(i.random, rpctest.Drop, rpctest.Hold))
	if i.random.IntN(2) == 0 {
		// Repairs would otherwise end the disagreement within about a second.
		i.disturbMessages(m, diskapi.WriteBack.ID, false, rpctest.Hold)
	}
}

// delayScans stalls walks after the disks have been read.
func (i *injector) delayScans(m *machine) { i.disturbMessages(m, diskapi.Scan.ID, true, rpctest.Hold) }

// disturbMethod delays the requests or the replies of one method.
func (i *injector) disturbMethod(m *machine) {
	method := pick(i.random,
		diskapi.Probe.ID, diskapi.Prepare.ID, diskapi.Commit.ID, diskapi.Read.ID, diskapi.WriteBack.ID, diskapi.Scan.ID, diskapi.ReadPayload.ID,
		diskapi.Changes.ID, diskapi.Register.ID, diskapi.Inspect.ID, diskapi.Lookup.ID, diskapi.Advance.ID, diskapi.WriteSegment.ID)
	i.disturbMessages(m, method, i.random.IntN(2) == 0, rpctest.Hold)
}

// disturbMessages applies action to a share of all messages of one kind, or to those of a subset of the links, which m defines.
func (i *injector) disturbMessages(m *machine, method rpc.MethodID, isReply bool, action rpctest.Action) {
	scope, percent := pick(i.random, "random", "random", "from", "to", "not-to"), pick(i.random, 30, 60, 90)
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0)) // The network's mutex guards it.
	isInScope := map[string]func(rpctest.Envelope) bool{
		"random": func(rpctest.Envelope) bool { return random.IntN(100) < percent },
		"from":   func(envelope rpctest.Envelope) bool { return envelope.From == m.index },
		"to":     func(envelope rpctest.Envelope) bool { return envelope.To == m.index },
		"not-to": func(envelope rpctest.Envelope) bool { return envelope.To != m.index },
	}[scope]
	filterIndex := len(i.filters)
	i.filters = append(i.filters, func(envelope rpctest.Envelope) rpctest.Action {
		if envelope.Method == method && envelope.IsReply == isReply && isInScope(envelope) {
			return action
		}
		return rpctest.Deliver
	})
	i.trace.addEvent("disturb method=%d isReply=%t action=%d scope=%s node=%d percent=%d", method, isReply, action, scope, m.index, percent)
	i.applyFilters()
	i.scheduleRepair(func() {
		i.trace.addEvent("stop disturbing method=%d", method)
		i.filters[filterIndex] = nil
		i.applyFilters()
	})
}

func (i *injector) applyFilters() {
	i.setFilter(combineFilters(slices.Clone(i.filters)))
}

// combineFilters returns a filter that takes the first action other than Deliver. It skips nil filters.
func combineFilters(filters []rpctest.Filter) rpctest.Filter {
	return func(envelope rpctest.Envelope) (action rpctest.Action) {
		for _, filter := range filters {
			if filter != nil {
				action = cmp.Or(action, filter(envelope))
			}
		}
		return action
	}
}

func (i *injector) failSync(m *machine) {
	if running := m.process.Load(); running != nil {
		i.trace.addEvent("fail the next sync of node %d", m.index)
		running.fileSystem.failsNextSync.Store(true)
		i.scheduleRepair(func() { running.fileSystem.failsNextSync.Store(false) })
	}
}

func (i *injector) slowDownDisk(m *machine) {
	if running := m.process.Load(); running != nil {
		i.trace.addEvent("slow down the syncs of node %d", m.index)
		running.fileSystem.maxSyncDelay.Store(int64(time.Second))
		i.scheduleRepair(func() { running.fileSystem.maxSyncDelay.Store(int64(i.scenario.maxSyncDelay)) })
	}
}

func (i *injector) fillDisk(m *machine) {
	if running := m.process.Load(); running != nil {
		i.trace.addEvent("fill the disks of node %d", m.index)
		running.fileSystem.isFull.Store(true)
		i.scheduleRepair(func() { running.fileSystem.isFull.Store(false) })
	}
}

// swapDisks restarts a node with each of its disks in another one's directory.
func (i *injector) swapDisks(m *machine) {
	i.crashNode(m)
	i.trace.addEvent("swap the directories of node %d", m.index)
	m.paths = slices.Clone(m.paths)
	slices.Reverse(m.paths)
}

func (i *injector) damageCache(m *machine) {
	if running := m.process.Load(); running != nil && i.random.IntN(2) == 0 {
		i.trace.addEvent("drop the cache of node %d", m.index)
		running.Listing.DropCache()
		return
	}
	i.corruptFiles(m, cacheDirectory, 4)
}

func (i *injector) skewClock(m *machine) {
	offset := time.Duration(i.random.NormFloat64() * float64(pick(i.random, time.Second, time.Hour)))
	i.trace.addEvent("offset the clock of node %d by %v", m.index, offset)
	m.clockOffset.Store(int64(offset))
	i.hasSkewedClocks = i.hasSkewedClocks || offset.Abs() > 10*time.Second
}
