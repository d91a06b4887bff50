package simulation

import (
	"slices"
	"sync"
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
		{"kill", (*injector).killNode},
		{"pause", (*injector).pauseNode},
		{"partition", (*injector).partitionNodes},
		{"one-way-partition", (*injector).blockLinks},
		{"partial-commits", (*injector).disturbCommits},
		{"late-messages", (*injector).disturbMethod},
		{"late-scans", (*injector).delayScans},
		{"late-barriers", (*injector).delayBarriers},
		{"wipe", (*injector).wipeNode},
		{"restore", (*injector).restoreNode},
		{"corrupt", (*injector).corruptDisk},
		{"io-error", (*injector).failSync},
		{"slow-disk", (*injector).slowDownDisk},
		{"full-disk", (*injector).fillDisk},
		{"swapped-disks", (*injector).swapDisks},
		{"cache-loss", (*injector).damageCache},
		{"clock-skew", (*injector).skewClock},
		{"skipped-days", (*injector).skipTime},
		{"clock-jump", (*injector).jumpClock},
		{"upload-expiry", (*injector).startUploadExpiry},
		{"replace-command", (*injector).replaceDisks},
		{"retire-command", (*injector).retireDisks},
		{"scrub-command", (*injector).scrubDisk},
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
	isCorrupt map[*machine]bool
	// movedCorruptionCount replaces isCorrupt in a schedule with moves, which may copy flipped bits to any node.
	movedCorruptionCount int
	// finishedCopies has the getOrigin of each directory that has been seen complete.
	finishedCopies  map[layout.DiskID]bool
	hasSkewedClocks bool
	// jumpingMachines are those whose clock has jumped.
	jumpingMachines []*machine
	// tasks holds the commands in progress. A command stays active until its effect shows in readiness.
	tasks                                    sync.WaitGroup
	activeCommandCount, acceptedCommandCount atomic.Int64
	counts                                   map[string]int
}

type repair struct {
	dueTime time.Time
	run     func()
}

func newInjector(c *cluster) *injector {
	return &injector{
		cluster: c, backups: map[*machine][]*vfs.MemFS{}, damageTimes: map[*machine]time.Time{},
		isCorrupt: map[*machine]bool{}, finishedCopies: map[layout.DiskID]bool{}, counts: map[string]int{}, messageSignal: make(chan struct{}),
	}
}

// injectFaults runs the phase with faults. Those in progress at its end last until endFaults.
func (i *injector) injectFaults() {
	i.network.SetConditions(i.scenario.conditions)
	i.filters = []rpctest.Filter{i.signalMessage}
	i.applyFilters()
	endTime := time.Now().Add(i.scenario.duration)
	takesBackups := i.scenario.hasFault("restore")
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
			i.waitForMessage(pick(i.random, i.drawUsedMethod(), i.drawUsedMethod(),
				diskapi.Commit.ID, diskapi.Commit.ID, diskapi.WriteBack.ID, diskapi.Register.ID, diskapi.Advance.ID, diskapi.Scan.ID))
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
	i.repairs = i.repairs[1:]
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

// killNode often cuts the power soon after the restart.
func (i *injector) killNode(m *machine) {
	i.kill(m)
	i.scheduleRepair(func() {
		if i.start(m); i.random.IntN(2) == 0 {
			i.scheduleRepair(func() { i.crashNode(m) })
		}
	})
}

func (i *injector) stopNode(m *machine) {
	i.stopProcess(m)
	i.scheduleRepair(func() { i.start(m) })
}

func (i *injector) crashAllNodes(*machine) {
	for _, m := range i.machines {
		i.crash(m)
	}
	i.scheduleRepair(i.startAll)
}

func (i *injector) pauseNode(m *machine) {
	i.pause(m)
	i.scheduleRepair(func() { i.resume(m) })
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
