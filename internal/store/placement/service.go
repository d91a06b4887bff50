// Package placement decides, saves and exchanges the placement tables, which say where each set's disks are.
// Consensus gives each version one table, a node saves a table before it acts on it, and the tables of two
// lineages never mix (I17).
//
// Service keeps the node's table current. LineageTransport keeps the calls of different lineages apart. Recovery and
// Restorer run the two operator's commands that begin a new lineage.
package placement

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// idleDelay stands for a wait that only an event ends.
const idleDelay = time.Hour

// callConcurrency bounds the concurrent calls of a step that asks every node.
const callConcurrency = 256

// Options configure a Service. Logger may be nil.
type Options struct {
	ClusterID [16]byte
	Node      layout.NodeIndex
	// Host identifies the machine of an added node. It may be empty.
	Host string
	// LineageTransport is the transport of Client.
	LineageTransport *LineageTransport
	Client           *quorum.Client
	Walker           *walk.Walker
	Disks            *disk.Host
	Heal             *heal.Service
	// TableDirectory, unless it is empty, has the tables that no drive can keep: that of a gateway, and those of other lineages.
	FileSystem     vfs.FS
	TableDirectory string
	Logger         *slog.Logger
}

// Service keeps one node's placement table current. Its methods are safe for concurrent use.
type Service struct {
	options       Options
	layout        *layout.Layout
	transport     rpc.Transport
	logger        *slog.Logger
	self          localNode
	peers         peerSelector
	files         tableFiles
	restart       *restartState
	groupStart    groupStart
	restoreNotice restoreNotice

	isTableKnown atomic.Bool
	// hasAwaitedExistingCluster is set once the node has been formatted and running for incarnationDelay.
	hasAwaitedExistingCluster atomic.Bool
	// hasFormattedPeer is set once a peer without an incarnation has sent an offer.
	hasFormattedPeer atomic.Bool
	// unconfirmedVersion is zero unless MayDeleteMovedData awaits a quorum.
	unconfirmedVersion atomic.Uint64
	// lastConflictTime is when the node last met a lineage that neither precedes, follows nor supersedes its own.
	lastConflictTime atomic.Pointer[time.Time]
	conflictLog      rate.Sometimes
	exchangeTimes    exchangeTimes
	// switchTime is when the running node last adopted a table with other serving sets, or nil.
	switchTime atomic.Pointer[time.Time]
	// adoptionSlot holds a token while a table is saved and adopted.
	adoptionSlot chan struct{}

	mutex sync.Mutex // guards the fields below
	// newestTable is the node's placement or, on a superseded node, the table that it passes on.
	// encodedTable is its encoding, and nil until the node has loaded or received a table.
	newestTable  *layout.Table
	encodedTable []byte
}

// New returns a service that does nothing until Run. It adopts the newest table that the node has saved.
func New(options Options) *Service {
	cluster, transport := options.Client.Layout, options.LineageTransport.GetMaintenanceTransport()
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		options: options, layout: cluster, transport: transport, logger: logger,
		self: localNode{index: options.Node, host: options.Host}, peers: peerSelector{layout: cluster, transport: transport, node: options.Node},
		files:   tableFiles{fileSystem: options.FileSystem, directory: options.TableDirectory, clusterID: options.ClusterID, layout: cluster, logger: logger},
		restart: newRestartState(cluster, options.Node), restoreNotice: restoreNotice{heal: options.Heal},
		newestTable: cluster.GetPlacement().Table, conflictLog: rate.Sometimes{Interval: time.Minute}, adoptionSlot: make(chan struct{}, 1),
	}
	options.Client.WaitUntilWritable = s.restart.waitUntilWritable
	options.Disks.SetCommitCheck(s.restart.checkCommit)
	s.loadSavedTables()
	s.restart.isRecorded.Store(s.isNewCluster())
	s.restart.isConfirmed.Store(s.restart.isRecorded.Load())
	placement := s.layout.GetPlacement()
	if len(placement.Branches) > 0 {
		s.groupStart.savedRestart = new(placement.GetClusterRestart())
	}
	s.groupStart.isRecorded.Store(s.restart.isRecorded.Load())
	s.isTableKnown.Store(options.Disks.DriveCount() == 0 || placement.Version == 0 && len(placement.GetDisks(options.Node)) > 0)
	return s
}

// Register adds the service's methods to mux.
func (s *Service) Register(mux *rpc.Mux) {
	exchangeMethod.Handle(mux, s.serveExchange)
	confirmationMethod.Handle(mux, s.serveConfirmation)
}

// Run works until ctx ends, and returns when all its goroutines have.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.awaitIncarnation(ctx) })
	group.Go(func() { s.waitForNewerTable(ctx) })
	group.Go(func() { s.recordClusterRestart(ctx) })
	group.Go(func() { s.recordGroupRestart(ctx) })
	group.Go(func() { s.confirmClusterRestart(ctx) })
	group.Go(func() { s.delegateConfirmation(ctx) })
	group.Go(func() { s.callFormerNodes(ctx) })
	group.Go(func() { s.confirmTable(ctx) })
	group.Go(func() { s.adoptEmptyRoots(ctx) })
	group.Go(func() { s.runExchanges(ctx) })
	group.Wait()
}

// IsTableKnown is false from the start of a node that has taken part in moves, or may have, until it has read the
// newest table from a quorum. Its drives may have been emptied or restored, and it then cannot know which disks it lacks.
// It also awaits the confirmation of the last cluster restart, without which its disks refuse commits.
func (s *Service) IsTableKnown() bool {
	return s.isTableKnown.Load() && (s.restart.isRecorded.Load() && s.restart.isConfirmed.Load() || s.options.Disks.DriveCount() == 0) && s.options.LineageTransport.CheckOpen() == nil
}

// IsTableCurrent is IsTableKnown, which on a gateway says nothing about a restore that it has missed. A gateway must also
// have the last cluster restart and, if it has met another lineage, reach a quorum of its own.
func (s *Service) IsTableCurrent() bool {
	if s.options.Disks.DriveCount() > 0 {
		return s.IsTableKnown()
	}
	return s.IsTableKnown() && s.restart.isRecorded.Load() && (!s.HasLineageConflict() || s.hasQuorumNow(s.layout.GetPlacement().LocateHash(0)))
}

// MayDeleteMovedData is false until a quorum has confirmed a table that the node has loaded or has skipped versions to reach.
// A recovery may have superseded that table, or the node may have been restored because that table's sets are lost (I17).
func (s *Service) MayDeleteMovedData() bool {
	return s.IsTableKnown() && s.unconfirmedVersion.Load() == 0
}

// confirmTable reads the newest table whenever IsTableKnown or MayDeleteMovedData needs that.
func (s *Service) confirmTable(ctx context.Context) {
	for startTime := time.Now(); ctx.Err() == nil; {
		placement, version := s.layout.GetPlacement(), s.unconfirmedVersion.Load()
		if version == 0 && s.isTableKnown.Load() {
			placement.WaitForChange(ctx, idleDelay)
		} else if _, err := s.FetchDecidedTable(ctx); err == nil {
			s.isTableKnown.Store(true)
			s.unconfirmedVersion.CompareAndSwap(version, 0)
		} else {
			s.layout.RequestRefresh()
			placement.WaitForChange(ctx, timing.ComputeRetryDelay(startTime))
		}
	}
}

// quorumProbeKey is in the range of every set.
var quorumProbeKey = record.NewFenceKey(record.AllBuckets, 0)

// CheckAllQuorums precedes each deletion of moved data. A table alone does not prove that its sets have the data: a restored
// cluster may have adopted it from a node that was not restored. Those sets are then blank, and so have no quorum (I17).
func (s *Service) CheckAllQuorums(ctx context.Context) error {
	_, err := s.options.Walker.ScanAllSets(ctx, quorumProbeKey, quorumProbeKey+"\x00", 1)
	return err
}

// HasRecentSwitch is true for as long after a switch as requests wait for it.
func (s *Service) HasRecentSwitch() bool {
	switchTime := s.switchTime.Load()
	return switchTime != nil && time.Since(*switchTime) < quorum.MaxSwitchTime
}
