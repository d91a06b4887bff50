package rebalance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

// This file keeps a restored cluster from adopting the tables that were decided after its backup (I17). A restore looks like
// any other start of the whole cluster, so each such start is recorded in the table, as a layout.ClusterRestart.

// clusterRestartTimeout bounds waitForClusterRestart.
const clusterRestartTimeout = 3 * time.Second

// errTableUnconfirmed has the code of diskapi.ErrMoving, so that the caller tries again.
var errTableUnconfirmed = &rpc.Error{Code: diskapi.ErrMoving.Code, Message: "no quorum of the set with hash 0 has confirmed the placement table since the disk's node started, or since a recovery was interrupted"}

// checkClusterRestart is waitForClusterRestart for the node's disks. A gateway's confirmation does not suffice, because it may
// date from before a recovery or a restore that both have missed.
func (s *Service) checkClusterRestart() error {
	if !s.RefusesCommits() {
		return nil
	}
	s.layout.RequestRefresh()
	return errTableUnconfirmed
}

// RefusesCommits reports whether the node's disks still await the confirmation of the last cluster restart, or of a branch.
func (s *Service) RefusesCommits() bool {
	return !s.isClusterRestartConfirmed.Load() || s.layout.GetPlacement().IsTentative
}

// isTableWritable is isClusterRestartRecorded, except under a tentative table. That yields even to the nodes that the operator has excluded.
func (s *Service) isTableWritable() bool {
	return s.isClusterRestartRecorded.Load() && !s.layout.GetPlacement().IsTentative
}

// waitForClusterRestart returns nil once the node's table has the last cluster restart. Until then it may be that of a backup, and
// precede a table under which no node reads the disks that would acknowledge a write.
func (s *Service) waitForClusterRestart(ctx context.Context) error {
	if s.isTableWritable() {
		return nil
	}
	for startTime := time.Now(); !s.isTableWritable(); timing.Sleep(ctx, computeRetryDelay(startTime)) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.layout.RequestRefresh(); time.Since(startTime) >= clusterRestartTimeout {
			return fmt.Errorf("%w: no node of set %d has confirmed the placement table since this node started, or since a recovery was interrupted", quorum.ErrNoQuorum, s.layout.GetPlacement().LocateHash(0))
		}
	}
	return nil
}

// recordClusterRestart keeps the last cluster restart in the table. The nodes of the set that decides the tables propose one, unless
// one of them has run on the same drives since the last. An unnecessary one is harmless, because consensus orders it like any table.
func (s *Service) recordClusterRestart(ctx context.Context) {
	for turnCount := 0; ctx.Err() == nil; {
		placement := s.layout.GetPlacement()
		rank := slices.Index(listTableNodes(placement), s.options.Node)
		if rank < 0 || len(placement.Branches) == 0 || s.hasLastClusterRestart() {
			select {
			case <-placement.Superseded():
			case <-s.driveChanges:
			case <-ctx.Done():
			}
			turnCount = 0
			continue
		}
		if s.newOffer(&placement.Lineage).Value.HasQuorum && s.exchangeWithQuorum(ctx, &placement.Sets[0]) == nil {
			// A node leaves one turn to each node that ranks before it.
			if turnCount++; turnCount > rank && !s.hasLastClusterRestart() && s.mayConfirmBranch(ctx, placement) {
				if err := s.proposeClusterRestart(ctx, *placement.Table); err != nil && ctx.Err() == nil {
					s.logger.Debug("cannot record the cluster restart", "error", err)
				}
			}
		}
		timing.Sleep(ctx, minExchangeInterval)
	}
}

// mayConfirmBranch precedes a cluster restart, which confirms a tentative table. That must first yield to any node that answers.
// Unlike a recovery, it requires no consent to absent nodes: all others had the branch's base when the command began it.
func (s *Service) mayConfirmBranch(ctx context.Context, placement *layout.Placement) bool {
	if !placement.IsTentative {
		return true
	}
	agreed, _ := s.agreeOnTable(ctx)
	return agreed == placement
}

func (s *Service) proposeClusterRestart(ctx context.Context, next layout.Table) error {
	next.AddClusterRestart(drawID())
	isApplied, err := s.proposeAndAnnounce(ctx, &next, s.announceAtStart)
	if isApplied && err == nil {
		s.markClusterRestartRecorded()
		offer := s.newAnnouncement(s.getEncodedTable())
		offer.Value.IsClusterRestartRecorded, offer.Value.HasVotingDisk = true, true
		s.announceAtStart(offer)
	}
	return err
}

// inheritClusterRestart trusts only the nodes of the set that decides the tables. Any other may have run throughout a restore.
func (s *Service) inheritClusterRestart(offer *tableOffer) {
	if !offer.IsClusterRestartRecorded || s.hasLastClusterRestart() {
		return
	}
	placement := s.layout.GetPlacement()
	tableNodes := listTableNodes(placement)
	// The drives of a sender without a voting disk may be in the middle of a restore, so it keeps no node from proposing.
	if placement.Equals(offer.Lineage) && slices.Contains(tableNodes, offer.Node) && (offer.HasVotingDisk || !slices.Contains(tableNodes, s.options.Node)) {
		s.markClusterRestartRecorded()
	}
}

// hasLastClusterRestart is isTableWritable, unless the node may have kept running through a restore since.
func (s *Service) hasLastClusterRestart() bool {
	return s.isTableWritable() && !s.hasChangedDrive.Load() && !s.needsClusterRestart.Load()
}

// noteChangedDrive makes recordClusterRestart check the cluster restart again.
func (s *Service) noteChangedDrive() {
	s.hasChangedDrive.Store(true)
	select {
	case s.driveChanges <- struct{}{}:
	default:
	}
}

func (s *Service) markClusterRestartRecorded() {
	s.hasChangedDrive.Store(false)
	if !s.isClusterRestartRecorded.Swap(true) {
		close(s.clusterRestartRecorded)
	}
}

// confirmClusterRestart awaits a quorum of the set that decides the tables. The one node from which this one has inherited
// the cluster restart may have been excluded by a recovery.
func (s *Service) confirmClusterRestart(ctx context.Context) {
	select {
	case <-s.clusterRestartRecorded:
	case <-ctx.Done():
	}
	for startTime := time.Now(); ctx.Err() == nil && !s.isClusterRestartConfirmed.Load(); timing.Sleep(ctx, computeRetryDelay(startTime)) {
		if _, err := s.options.Walker.ScanShared(ctx, s.layout.GetPlacement().LocateHash(0), quorumProbeKey, quorumProbeKey+"\x00", 1); err == nil {
			s.isClusterRestartConfirmed.Store(true)
			return
		}
	}
}

type emptyMessage = rpc.JSONMessage[struct{}]

// confirmationMethod succeeds if the callee has the last cluster restart, and reads from a quorum of the set that decides the tables.
var confirmationMethod = rpc.Method[emptyMessage, emptyMessage]{ID: 132, Timeout: 2 * time.Second}

func (s *Service) serveConfirmation(context.Context, *emptyMessage) (*emptyMessage, error) {
	if !s.isClusterRestartRecorded.Load() || !s.hasQuorumNow(s.layout.GetPlacement().LocateHash(0)) {
		return nil, errTableUnconfirmed
	}
	return &emptyMessage{}, nil
}

// delegateConfirmation asks the other nodes in turn, since one may reach a quorum that this node does not. The LineageTransport
// admits the call only under the same lineage id.
func (s *Service) delegateConfirmation(ctx context.Context) {
	interval := maxRetryDelay
	if s.layout.IsWide() {
		interval = urgentDistantPeerInterval // The callee scans the set directly, and so connects to its nodes.
	}
	for offset := 1; timing.Sleep(ctx, interval) && !s.isClusterRestartConfirmed.Load(); offset++ {
		peer := layout.NodeIndex((int(s.options.Node) + offset) % s.countKnownNodes())
		confirmationMethod.Start(s.transport, peer, &emptyMessage{}, func(_ *emptyMessage, err error) {
			s.isClusterRestartConfirmed.CompareAndSwap(false, err == nil)
		})
	}
}
