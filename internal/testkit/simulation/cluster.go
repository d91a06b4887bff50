package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/node"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/system/timing"
)

const (
	// cacheDirectory also stands in for the state directory, so that its faults damage the marks and tables too.
	cacheDirectory = "/cache"
	// recoveryTimeout bounds each wait for the cluster, in simulated time.
	recoveryTimeout = 3 * time.Minute
	// maxMessageCount is about a hundred times that of a usual run. It ends one in which nodes loop without pause.
	maxMessageCount = 1_000_000
)

var secrets = config.Secrets{ClusterSecret: [32]byte{1}, RootAccessKey: "ROOT", RootSecretKey: "root secret"}

// process is one run of a node's software, or of a proxy, which has no Core, gateway or fileSystem.
type process struct {
	*node.Core
	gateway    *node.Gateway
	fileSystem *slowFileSystem
	handler    http.Handler
	// s3 sends requests to handler, with the root key.
	s3       *s3client.Client
	scenario *scenario
	unpaused gate
	close    func()
	// proxiedPageCount is that of the cluster.
	proxiedPageCount *atomic.Int64
	// lifetime ends with the crash, like the connections of the node's clients.
	lifetime context.Context
	cancel   context.CancelFunc
}

// machine is a node's hardware. Clients use only process.
type machine struct {
	// host is that of its cluster file. Only tests of a change of host set it.
	host    string
	index   layout.NodeIndex
	paths   []string
	storage *vfs.MemFS
	// syncMarks outlast crashes and restores.
	syncMarks disk.SyncMarkDirectory
	// hasFirstClusterFile hides the gateway and the spare nodes from the node.
	hasFirstClusterFile bool
	// createsCluster makes an operator repeat "cluster create" at the node, whether or not the cluster is new.
	createsCluster bool
	// addedNodes are marked as added in its cluster file.
	addedNodes []layout.NodeIndex
	// subdirectoryOpenFiles is that of node.CoreOptions.
	subdirectoryOpenFiles *int
	// process is nil while the node is down.
	process     atomic.Pointer[process]
	clockOffset atomic.Int64
	// fileFault, unless it is nil, decides the error of each file operation.
	fileFault atomic.Pointer[errorfs.InjectorFunc]
	// uplink and downlink pass the requests of a proxy and the replies to it.
	uplink, downlink gate
}

// cluster is the simulated machines. Only the bubble's main goroutine calls its methods.
type cluster struct {
	test     testing.TB
	scenario *scenario
	layout   *layout.Layout
	network  *rpctest.Network
	trace    *trace
	random   *rand.Rand
	// initialTable is what the disks were formatted with.
	initialTable []byte
	// machines has the storage nodes, then the gateway that has no disks, then any spare nodes.
	machines []*machine
	proxies  []*machine
	jobKey   jobKey
	// proxiedPageCount counts the pages that proxies answered from blocks.
	proxiedPageCount atomic.Int64
	// skippedTime is added to every wall clock.
	skippedTime atomic.Int64
	// exits counts the crashed processes whose goroutines are still ending.
	exits sync.WaitGroup
}

// newCluster formats and starts a cluster, which stops when the test ends.
func newCluster(test testing.TB, s *scenario, recorded *trace) *cluster {
	c := &cluster{test: test, scenario: s, network: rpctest.NewNetwork(s.seed), trace: recorded, random: rand.New(rand.NewPCG(s.seed, 2))}
	var err error
	c.layout, err = s.newLayout()
	c.requireNoError(err)
	// Odd seeds have the default incarnation of an upgraded cluster.
	if s.seed%2 == 0 {
		c.initialTable, err = placement.EncodeNewClusterTable(c.layout)
		c.requireNoError(err)
	}
	c.setFilter(nil)
	c.network.SetConditions(newQuietScenario(s.topology).conditions)
	for index := range layout.NodeIndex(c.layout.NodeCount()) {
		added := &machine{index: index, storage: vfs.NewCrashableMem()}
		for position := range c.layout.GetDisks(index) {
			added.paths = append(added.paths, fmt.Sprintf("/disk%d", position))
		}
		if s.keepsSyncMarks {
			added.syncMarks = disk.SyncMarkDirectory{FS: vfs.NewMem(), Path: cacheDirectory}
		}
		c.formatDisks(added, c.initialTable)
		for position := 0; int(index) > s.nodeCount && position < s.disksPerNode; position++ {
			added.paths = append(added.paths, fmt.Sprintf("/disk%d", position))
			c.requireNoError(emptyDirectory(added.storage, added.paths[position]))
		}
		c.machines = append(c.machines, added)
	}
	test.Cleanup(c.shutDown)
	c.startAll()
	return c
}

func (c *cluster) formatDisks(m *machine, table []byte) {
	for position, id := range c.layout.GetInitialPlacement().GetDisks(m.index) {
		c.requireNoError(disk.FormatWithTable(m.storage, m.paths[position], [16]byte{1}, id, table))
	}
}

// readClusterFile returns a new view of the placement table.
func (c *cluster) readClusterFile(m *machine) *layout.Layout {
	shape := c.scenario.getShape()
	if shape.AddedNodes = m.addedNodes; m.hasFirstClusterFile {
		shape.DiskCounts = shape.DiskCounts[:c.scenario.nodeCount]
	}
	view, err := layout.New(shape)
	c.requireNoError(err)
	return view
}

func (c *cluster) requireNoError(err error) {
	c.test.Helper()
	if err != nil {
		c.test.Fatal(err)
	}
}

func (c *cluster) getStorageMachines() []*machine {
	return slices.Concat(c.machines[:c.scenario.nodeCount], c.machines[c.scenario.nodeCount+1:])
}

// setFilter replaces the network's filter, which may be nil, and offers it the held messages.
func (c *cluster) setFilter(filter rpctest.Filter) {
	c.network.SetFilter(func(envelope rpctest.Envelope) (action rpctest.Action) {
		if filter != nil {
			action = filter(envelope)
		}
		c.trace.addMessage(envelope, action)
		return action
	})
	c.network.ReleaseHeld()
}

// start starts a node, unless it is running.
func (c *cluster) start(m *machine) {
	if m.process.Load() != nil {
		return
	}
	c.trace.addEvent("start node %d", m.index)
	started := c.newProcess(m)
	if m.isProxy() {
		c.startProxy(m, started)
	} else {
		c.startNode(m, started)
	}
	m.process.Store(started)
}

func (c *cluster) startNode(m *machine, started *process) {
	started.fileSystem = &slowFileSystem{FS: errorfs.Wrap(m.storage, errorfs.InjectorFunc(m.injectFileFault)), seed: c.random.Uint64(), hasCreationTimes: c.scenario.hasCreationTimes}
	transport, mux, logger := c.network.NewEndpoint(m.index), new(rpc.Mux), c.trace.newLogger(m.index)
	syncMarks := m.syncMarks
	if c.scenario.hasSyncMarksInCache {
		syncMarks = disk.SyncMarkDirectory{FS: started.fileSystem, Path: cacheDirectory}
	}
	var err error
	started.Core, err = node.NewCore(node.CoreOptions{
		ClusterID: [16]byte{1}, Layout: c.readClusterFile(m), Node: m.index, Host: m.host, Settings: c.scenario.settings, TokenKey: []byte("token key"),
		FileSystem: started.fileSystem, DiskPaths: m.paths, CacheDirectory: cacheDirectory, TableDirectory: cacheDirectory, SyncMarks: syncMarks, Transport: transport, Mux: mux,
		Now: func() time.Time { return c.readClock(m) }, Logger: logger, SubdirectoryOpenFiles: m.subdirectoryOpenFiles, PacesBackgroundWork: c.scenario.pacesBackgroundWork,
	})
	c.requireNoError(err)
	started.gateway, err = started.NewGateway(node.GatewayOptions{Secrets: &secrets, Settings: c.scenario.settings, Logger: logger})
	c.requireNoError(err)
	started.handler, started.close = started.gateway.Tickets.WrapHandler(started.gateway.Handler), started.Close
	started.fileSystem.maxSyncDelay.Store(int64(c.scenario.maxSyncDelay))
	transport.Serve(mux)
	started.Start()
	if m.createsCluster {
		c.exits.Go(func() { started.createCluster(m.index) })
	}
}

// createCluster returns once the node has an incarnation, or has stopped.
func (p *process) createCluster(index layout.NodeIndex) {
	for delay := 5*time.Second + time.Duration(index)*100*time.Millisecond + time.Millisecond; timing.Sleep(p.lifetime, delay); delay = 2 * time.Second {
		if err := p.Tables.CreateCluster(p.lifetime, func(node layout.NodeIndex) string { return fmt.Sprint(node) }); err == nil || errors.Is(err, placement.ErrClusterExists) {
			return
		}
	}
}

func (c *cluster) newProcess(m *machine) *process {
	created := &process{scenario: c.scenario, proxiedPageCount: &c.proxiedPageCount}
	created.lifetime, created.cancel = context.WithCancel(context.Background())
	var err error
	created.s3, err = s3client.New(s3client.Config{
		Endpoint: m.getEndpoint(), AccessKey: secrets.RootAccessKey, SecretKey: secrets.RootSecretKey, Transport: created,
	})
	c.requireNoError(err)
	return created
}

func (m *machine) injectFileFault(operation errorfs.Op) error {
	if fault := m.fileFault.Load(); fault != nil {
		return fault.MaybeError(operation)
	}
	return nil
}

func (m *machine) getEndpoint() string { return fmt.Sprint("http://node", m.index) }

// pause holds back the messages of a node, and the requests and responses of its clients, until resume.
func (c *cluster) pause(m *machine) {
	c.trace.addEvent("pause node %d", m.index)
	c.network.Pause(m.index)
	if running := m.process.Load(); running != nil {
		running.unpaused.close()
	}
}

func (c *cluster) resume(m *machine) {
	c.trace.addEvent("resume node %d", m.index)
	c.network.Resume(m.index)
	if running := m.process.Load(); running != nil {
		running.unpaused.open()
	}
}

func (c *cluster) startAll() {
	for _, m := range c.machines {
		c.start(m)
	}
}

// copyStorage returns what a power loss would leave of a node's files now.
func (c *cluster) copyStorage(m *machine, unsyncedPercent int) *vfs.MemFS {
	// MemFS.Link locks recursively, and would deadlock with a concurrent clone.
	synctest.Wait()
	return m.storage.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(c.random.Uint64(), 0))})
}

// crash cuts a node's power, unless it is down. The old process ends on the old files, unobserved.
func (c *cluster) crash(m *machine) {
	crashed := m.process.Swap(nil)
	if crashed == nil {
		return
	}
	defer c.exits.Go(crashed.close)
	defer crashed.cancel()
	if m.isProxy() {
		c.trace.addEvent("crash node %d", m.index)
		return
	}
	unsyncedPercent := pick(c.random, 0, 0, 50, 100)
	c.trace.addEvent("crash node %d, keeping %d%% of unsynced data", m.index, unsyncedPercent)
	c.network.Detach(m.index)
	m.storage = c.copyStorage(m, unsyncedPercent)
	crashed.fileSystem.maxSyncDelay.Store(0)
}

// kill ends the process of a node, unless it is down. What it has not synced stays visible, and can still be lost in a
// later crash. The commits in progress fail their syncs, and no disk gets an end mark or a checkpoint.
func (c *cluster) kill(m *machine) {
	killed := m.process.Swap(nil)
	if killed == nil {
		return
	}
	c.trace.addEvent("kill node %d", m.index)
	c.network.Detach(m.index)
	killed.fileSystem.isKilled.Store(true)
	killed.cancel()
	killed.close()
}

// stopProcess ends the process of a node cleanly, unless it is down. Its disks get their end marks and checkpoints.
func (c *cluster) stopProcess(m *machine) {
	stopped := m.process.Swap(nil)
	if stopped == nil {
		return
	}
	c.trace.addEvent("stop node %d", m.index)
	stopped.cancel()
	stopped.close()
	c.network.Detach(m.index)
}

// emptyDisks empties a node's disk directories, whether or not it is running.
func (c *cluster) emptyDisks(m *machine) {
	c.trace.addEvent("empty the disks of node %d", m.index)
	synctest.Wait()
	for _, path := range m.paths {
		c.requireNoError(emptyDirectory(m.storage, path))
	}
}

// restore replaces a node's disk directories with those of a result of copyStorage, whether or not it is running.
func (c *cluster) restore(m *machine, backup *vfs.MemFS) {
	c.trace.addEvent("restore node %d", m.index)
	synctest.Wait()
	for _, path := range m.paths {
		c.requireNoError(emptyDirectory(m.storage, path))
		_, err := vfs.Clone(backup, m.storage, path, path, vfs.CloneSync)
		c.requireNoError(err)
	}
}

// corruptFiles flips a bit in up to count files under directory.
func (c *cluster) corruptFiles(m *machine, directory string, count int) {
	synctest.Wait()
	paths := listFiles(m.storage, directory)
	for range min(count, len(paths)) {
		path := pick(c.random, paths...)
		offset, err := flipRandomBit(m.storage, path, c.random)
		c.requireNoError(err)
		c.trace.addEvent("flip a bit of node %d at %s:%d", m.index, path, offset)
	}
}

func (m *machine) isReady() bool {
	running := m.process.Load()
	return running != nil && running.Tables.IsTableKnown() && running.Heal.IsReady()
}

// inspect returns nil while the disk is offline or its node is down.
func (c *cluster) inspect(id layout.DiskID) *diskapi.Status {
	running := c.machines[c.layout.GetNode(id)].process.Load()
	if running == nil {
		return nil
	}
	status, _ := running.Disks.Inspect(id)
	return status
}

// waitUntil fails the test if condition does not hold within recoveryTimeout.
func (c *cluster) waitUntil(description string, condition func() bool) {
	c.test.Helper()
	for deadline := time.Now().Add(recoveryTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.test.Fatalf("liveness: %v passed while waiting until %s%s", recoveryTimeout, description, c.describeDisks())
		}
		if messageCount := c.network.CountMessages(); messageCount > maxMessageCount {
			c.test.Fatalf("liveness: %d messages were sent before %s%s", messageCount, description, c.describeDisks())
		}
	}
	c.trace.addEvent("reached: %s", description)
}

func (c *cluster) waitUntilReady(machines ...*machine) {
	c.test.Helper()
	c.waitUntil("the nodes are ready", func() bool {
		for _, m := range machines {
			if !m.isReady() {
				return false
			}
		}
		return true
	})
}

// countTombstones sums over the running nodes.
func (c *cluster) countTombstones() (count uint64) {
	for _, m := range c.machines {
		if running := m.process.Load(); running != nil {
			for _, id := range running.Client.Layout.GetDisks(m.index) {
				count += running.Disks.DescribeDisk(id).Tombstones
			}
		}
	}
	return count
}

// hasOrphans reports whether any disk holds an uncommitted write, or cannot tell.
func (c *cluster) hasOrphans() bool {
	transport := c.machines[0].process.Load().Client.Transport
	for _, m := range c.machines {
		for _, id := range c.layout.GetDisks(m.index) {
			reply, err := diskapi.ListOrphans.Call(context.Background(), transport, m.index, &diskapi.OrphansRequest{Disk: id, Limit: 1})
			if err != nil || len(reply.Marks) > 0 {
				return true
			}
		}
	}
	return false
}

// waitForScrub waits until each disk of a node has finished two scrubs, the second of which began after the call.
// It compares end times only for equality, because a skewed clock may have set the first.
func (c *cluster) waitForScrub(m *machine) {
	healer := m.process.Load().Heal
	for range 2 {
		previous := healer.GetStatus()
		c.waitUntil("a scrub has finished", func() bool {
			for position, status := range healer.GetStatus() {
				if finished := status.Scrub.LastFinished; finished.IsZero() || finished.Equal(previous[position].Scrub.LastFinished) {
					return false
				}
			}
			return true
		})
	}
	c.waitUntilReady(m)
}

func (c *cluster) describeDisks() (text string) {
	for _, m := range c.machines {
		if running := m.process.Load(); running != nil {
			for _, status := range running.Heal.GetStatus() {
				stored := running.Disks.DescribeDisk(status.Disk)
				text += fmt.Sprintf("\n  node %d, %v: phase=%s detail=%q missingPayloads=%d unrecoverable=%q tombstones=%d error=%v",
					m.index, status.Disk, status.Phase, status.Detail, status.MissingPayloads, status.UnrecoverableKeys, stored.Tombstones, stored.Err)
			}
		}
	}
	return text
}

func (c *cluster) shutDown() {
	c.trace.addEvent("shut down")
	for _, m := range slices.Concat(c.proxies, c.machines) {
		c.crash(m)
	}
	c.exits.Wait()
	// Calls and timers of the crashed processes end. Any goroutine that is left then fails the bubble.
	time.Sleep(recoveryTimeout)
}
