package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/heal"
)

// This file spreads decided tables. A proposer tells every node, and a node that missed that finds out by asking.

const (
	exchangeInterval = 2 * time.Second
	// minExchangeInterval bounds the exchanges that failing requests can cause.
	minExchangeInterval = 100 * time.Millisecond
	// randomPeerCount nodes are asked as well when the usual peer fails, since it may have left the cluster.
	randomPeerCount = 3
	// In a wide cluster, a random node outside the row and column needs a new connection. One is asked in each
	// distantPeerInterval, or while the usual peer fails, in each urgentDistantPeerInterval.
	distantPeerInterval, urgentDistantPeerInterval = time.Minute, 10 * time.Second
	// quorumCheckTimeout bounds hasQuorumNow, which runs within an exchange.
	quorumCheckTimeout = 750 * time.Millisecond
	// conflictLifetime is how long HasLineageConflict remembers a peer.
	conflictLifetime = 30 * time.Second
)

// tableOffer is both messages of an exchange.
type tableOffer struct {
	layout.Lineage
	Node layout.NodeIndex
	// Host is the sender's Options.Host.
	Host string `json:",omitempty"`
	// IsTableMachineRunning is set in a reply if the machine that the table names for the caller's node has called recently.
	IsTableMachineRunning bool `json:",omitempty"`
	// Table is empty unless the receiver is known or expected to lack it.
	Table []byte `json:",omitempty"`
	// IsAnnouncement is set if the sender may never adopt Table itself.
	IsAnnouncement bool `json:",omitempty"`
	// HasQuorum is set if the sender has a working disk of the set that decides its tables.
	HasQuorum bool `json:",omitempty"`
	// HasVotingDisk implies that the sender has finished waitForNewerTable.
	HasVotingDisk bool `json:",omitempty"`
	// IsClusterRestartRecorded is the sender's restartState.hasLastRestart.
	IsClusterRestartRecorded bool `json:"IsColdStartRecorded,omitempty"`
	// IsGroupStartRecorded is the sender's groupStart.isRecorded.
	IsGroupStartRecorded bool `json:",omitempty"`
	// SavedRestart is the sender's groupStart.savedRestart.
	SavedRestart *layout.ClusterRestart `json:",omitempty"`
	// HasOfflineDrives is set if the sender has drives and can read none. They may have a later table.
	HasOfflineDrives bool `json:",omitempty"`
	// HasFaultedDrives is set if all of those drives keep a damaged index, whose table a recovery discards.
	HasFaultedDrives bool `json:",omitempty"`
	// HasData is the sender's Service.hasData. It is set only together with Table.
	HasData bool `json:",omitempty"`
	// RestoreNoticeLifetime is not zero while the sender knows of a set that awaits a restore.
	RestoreNoticeLifetime time.Duration `json:",omitempty"`
	// FormatID is set by a newly formatted node that has no incarnation yet.
	FormatID uint64 `json:",omitempty"`
	// Superseded is the sender's own branch, if it has stopped because of the offered table. For the nodes of that
	// branch, it replaces HasQuorum.
	Superseded *layout.Branch `json:",omitempty"`
}

type offerMessage = rpc.JSONMessage[tableOffer]

var exchangeMethod = rpc.Method[offerMessage, offerMessage]{ID: 130, Timeout: 2 * time.Second, IsUrgent: true}

// newOffer includes the node's table if peer, which may be nil, lacks it.
func (s *Service) newOffer(peer *layout.Lineage) *offerMessage {
	offer := tableOffer{Node: s.options.Node, Host: s.options.Host, IsClusterRestartRecorded: s.restart.hasLastRestart()} // The flag must not be newer than the table.
	offer.IsGroupStartRecorded, offer.SavedRestart = s.groupStart.isRecorded.Load(), s.groupStart.savedRestart
	table, encoded := s.getEncodedTable()
	offer.Lineage, offer.RestoreNoticeLifetime = table.Lineage, s.restoreNotice.getLifetime()
	placement := s.layout.GetPlacement()
	var workingSets []layout.SetIndex
	for drive := range s.options.Disks.DriveCount() {
		_, err := s.options.Disks.GetRootDisk(drive)
		offer.HasFaultedDrives = (drive == 0 || offer.HasFaultedDrives) && err != nil && s.options.Disks.IsDriveFaulted(drive)
		if offer.HasOfflineDrives = err != nil; err == nil {
			break
		}
	}
	switch {
	case s.isSuperseded():
		offer.Superseded, offer.HasOfflineDrives = new(placement.GetBranch()), false
	case awaitsIncarnation(table):
		offer.FormatID = table.FormatIDs[s.options.Node]
	case peer != nil:
		for _, status := range s.options.Heal.GetStatus() {
			if status.Phase == heal.PhaseHealthy || status.Phase == heal.PhaseHealing {
				workingSets = append(workingSets, status.Disk.Set)
			}
			offer.HasVotingDisk = offer.HasVotingDisk || len(workingSets) > 0 || status.Phase == heal.PhaseNoQuorum
		}
		// HasQuorum can take a conflicting peer out of service.
		tableSet := placement.LocateHash(0)
		offer.HasQuorum = slices.Contains(workingSets, tableSet) && (!peer.ConflictsWith(table.Lineage) || s.hasQuorumNow(tableSet))
	}
	if peer != nil && (peer.Precedes(table.Lineage) || peer.ConflictsWith(table.Lineage)) {
		// A node with emptied drives adopts the first table that it gets. That must not be one of a defunct incarnation.
		if len(peer.Branches) > 0 || !s.HasLineageConflict() || len(workingSets) > 0 && s.hasQuorumNow(workingSets[0]) {
			offer.Table, offer.HasData = encoded, s.hasData()
		}
	}
	return &offerMessage{Value: offer}
}

// hasQuorumNow reports whether a quorum of set answers under the node's lineage. The phase of a disk does not prove
// that: it reports a missing quorum only for peers that are silent, and not for those of another lineage.
func (s *Service) hasQuorumNow(set layout.SetIndex) bool {
	ctx, cancel := context.WithTimeout(s.options.LineageTransport.Context(), quorumCheckTimeout)
	defer cancel()
	_, err := s.options.Walker.ScanSet(ctx, set, quorumProbeKey, quorumProbeKey+"\x00", 1)
	return err == nil
}

// HasLineageConflict reports whether the node has recently met a peer of another lineage that does not supersede its own.
func (s *Service) HasLineageConflict() bool {
	conflictTime := s.lastConflictTime.Load()
	return conflictTime != nil && time.Since(*conflictTime) < conflictLifetime
}

func (s *Service) serveExchange(ctx context.Context, request *offerMessage) (*offerMessage, error) {
	if err := s.acceptOffer(ctx, request.Value); err != nil {
		return nil, err
	}
	reply := s.newOffer(&request.Value.Lineage)
	reply.Value.IsTableMachineRunning = s.exchangeTimes.recordCaller(s.layout.GetPlacement().Nodes, &request.Value)
	return reply, nil
}

func (s *Service) acceptOffer(ctx context.Context, offer tableOffer) error {
	defer s.restart.inherit(&offer)
	if offer.FormatID != 0 {
		s.hasFormattedPeer.Store(true)
	}
	s.restoreNotice.recordOffer(&offer)
	own, _ := s.getEncodedTable()
	isConflict := own.ConflictsWith(offer.Lineage)
	if len(offer.Table) == 0 || !isConflict && !own.Precedes(offer.Lineage) {
		return nil
	}
	table, err := decodeTable(s.layout, offer.Table)
	switch {
	case err != nil:
		return err
	case s.belongsToOtherRestore(own, table):
		s.recordConflict(own, table, offer.Node, `a restore has separated them; if both belong to the restored cluster, run "shardwalk restore --confirm" again`)
	case s.mayBeOriginalTable(own, table, &offer):
	case awaitsIncarnation(own) && s.isLeftoverGatewayTable(&offer, table):
	case !isConflict:
		if err := s.checkOfferedTable(table); err != nil {
			return err
		}
		if s.self.isLateFormat(own, table) {
			s.logger.Warn("joining an existing cluster with blank disks, because a peer has its placement table; "+
				"for a new cluster, empty that peer's disk and state directories and format again", "peer", offer.Node)
		}
		return s.adoptTable(ctx, table, offer.Table, !offer.IsAnnouncement)
	case own.IsSupersededBy(table, offer.HasQuorum || offer.Superseded != nil && *offer.Superseded == own.GetBranch(), s.layout.Parity()):
		s.abandonLineage(table, offer.Table)
		s.peers.announceOffer(s.newOffer(&own.Lineage))
	default:
		s.recordConflict(own, table, offer.Node, "they belong to different incarnations or placement histories of the cluster")
	}
	return nil
}

func (s *Service) recordConflict(own, offered *layout.Table, peer layout.NodeIndex, reason string) {
	s.lastConflictTime.Store(new(time.Now()))
	s.conflictLog.Do(func() {
		s.logger.Error("this node and a peer refuse each other, because "+reason,
			"version", own.Version, "history", own.Branches, "peer", peer, "peer_version", offered.Version, "peer_history", offered.Branches)
	})
}

// checkOfferedTable precedes the adoption of a table from other nodes. The node's own table says nothing while its drives are offline.
func (s *Service) checkOfferedTable(table *layout.Table) error {
	if check := s.options.LineageTransport.CheckOfferedTable; check != nil && !s.newOffer(nil).Value.HasOfflineDrives {
		return check(table)
	}
	return nil
}

// exchangeTables returns nil once this node and peer both have the later of their tables.
func (s *Service) exchangeTables(ctx context.Context, peer layout.NodeIndex) error {
	_, err := s.exchangeOffers(ctx, peer)
	return err
}

// exchangeOffers is exchangeTables, and returns the last offer of peer.
func (s *Service) exchangeOffers(ctx context.Context, peer layout.NodeIndex) (tableOffer, error) {
	for request := s.newOffer(nil); ; {
		reply, err := exchangeMethod.Call(ctx, s.transport, peer, request)
		if err == nil {
			err = s.acceptOffer(ctx, reply.Value)
		}
		if err != nil {
			return tableOffer{}, err
		}
		sent := request.Value
		if !reply.Value.Precedes(sent.Lineage) && !reply.Value.ConflictsWith(sent.Lineage) {
			if own, _ := s.getEncodedTable(); reply.Value.HasVotingDisk && !own.Precedes(reply.Value.Lineage) {
				s.options.LineageTransport.allowVoting()
			}
			return reply.Value, nil
		}
		if request = s.newOffer(&reply.Value.Lineage); len(sent.Table) > 0 || len(request.Value.Table) == 0 {
			return tableOffer{}, errOtherLineage
		}
	}
}

// exchangeWithAll returns the offers of the known nodes whose table this node has afterwards, and the other nodes.
// A node with only faulted drives is in neither list.
func (s *Service) exchangeWithAll(ctx context.Context) (offers []tableOffer, absent []layout.NodeIndex) {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(callConcurrency)
	for node := range layout.NodeIndex(s.peers.countKnownNodes()) {
		calls.Go(func() error {
			offer, err := s.exchangeOffers(ctx, node)
			own, _ := s.getEncodedTable()
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil || offer.HasOfflineDrives && !offer.HasFaultedDrives || own.Precedes(offer.Lineage) {
				absent = append(absent, node)
			} else if !offer.HasOfflineDrives {
				offers = append(offers, offer)
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	slices.Sort(absent)
	return offers, absent
}

// adoptDecidedTable adopts encoded. If that table is news to this node, it first passes it to announce.
func (s *Service) adoptDecidedTable(ctx context.Context, encoded []byte, announce func(*offerMessage)) error {
	table, err := decodeTable(s.layout, encoded)
	if own, _ := s.getEncodedTable(); err != nil || !own.Precedes(table.Lineage) || own.YieldsTo(table.Lineage) {
		return err
	}
	announce(s.peers.newAnnouncement(table, encoded))
	if err := s.checkOfferedTable(table); err != nil {
		return err
	}
	return s.adoptTable(ctx, table, encoded, false)
}

// runExchanges compares tables with one node of the set that holds them, at intervals and on request. Each node
// keeps to one such peer, so that a large cluster needs few connections. It also asks random nodes, because nodes
// that are each other's usual peers may all have missed a table.
func (s *Service) runExchanges(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var hasUsualPeerAnswered atomic.Bool
	if !s.layout.IsWide() {
		// Nodes that missed a recovery together may have quorums of their own, and be each other's usual peers.
		calls.Go(func() { s.exchangeWithAll(ctx) })
	}
	for distantPeerTime := time.Now(); ; {
		placement := s.layout.GetPlacement()
		peers := s.peers.selectUsualPeer(placement)
		usualCount := len(peers)
		peers = append(peers, s.peers.selectRandomPeers(placement, !hasUsualPeerAnswered.Swap(false), &distantPeerTime)...)
		for rank, peer := range peers {
			calls.Go(func() {
				if peer != s.options.Node && s.exchangeTables(ctx, peer) == nil {
					hasUsualPeerAnswered.CompareAndSwap(false, rank < usualCount)
				}
			})
		}
		if !placement.WaitForChange(ctx, minExchangeInterval) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.layout.RefreshRequests():
		case <-time.After(exchangeInterval):
		}
	}
}

// ExchangeWithQuorum returns nil once exchangeTables has succeeded with the nodes of Q disks of set.
func (s *Service) ExchangeWithQuorum(ctx context.Context, set *layout.Set) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(set.Disks))
	for _, location := range set.Disks {
		go func() { results <- s.exchangeTables(ctx, location.Node) }()
	}
	var cause error
	informedCount := 0
	for range set.Disks {
		if err := <-results; err != nil {
			cause = cmp.Or(cause, err)
		} else if informedCount++; informedCount == s.layout.Quorum() {
			return nil
		}
	}
	return fmt.Errorf("%w: only %d disks of set %d have the placement table: %w", quorum.ErrNoQuorum, informedCount, set.ID, cause)
}

// agreeOnTable gives every known node the newest of their tables. It returns that, and the nodes that did not confirm it.
func (s *Service) agreeOnTable(ctx context.Context) (placement *layout.Placement, absent []layout.NodeIndex) {
	for placement != s.layout.GetPlacement() {
		placement = s.layout.GetPlacement()
		_, absent = s.exchangeWithAll(ctx)
	}
	return placement, absent
}
