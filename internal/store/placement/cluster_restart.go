package placement

import (
	"context"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/system/timing"
)

// This file keeps a restored cluster from adopting the tables that were decided after its backup (I17). A restore looks like
// any other start of the whole cluster, so each such start is recorded in the table, as a layout.ClusterRestart.

// recordClusterRestart keeps the last cluster restart in the table. The nodes of the set that decides the tables propose one, unless
// one of them has run on the same drives since the last. An unnecessary one is harmless, because consensus orders it like any table.
func (s *Service) recordClusterRestart(ctx context.Context) {
	for turnCount := 0; ctx.Err() == nil; {
		placement := s.layout.GetPlacement()
		rank := slices.Index(placement.ListTableNodes(), s.options.Node)
		if rank < 0 || len(placement.Branches) == 0 || s.restart.hasLastRestart() {
			select {
			case <-placement.Superseded():
			case <-s.restart.driveChanges:
			case <-ctx.Done():
			}
			turnCount = 0
			continue
		}
		if s.newOffer(&placement.Lineage).Value.HasQuorum && s.ExchangeWithQuorum(ctx, &placement.Sets[0]) == nil {
			// A node leaves one turn to each node that ranks before it.
			if turnCount++; turnCount > rank && !s.restart.hasLastRestart() && s.mayConfirmBranch(ctx, placement) {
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
	isApplied, err := s.proposeAndAnnounce(ctx, &next, s.peers.announceAtStart)
	if isApplied && err == nil {
		s.restart.markRecorded()
		offer := s.peers.newAnnouncement(s.getEncodedTable())
		offer.Value.IsClusterRestartRecorded, offer.Value.HasVotingDisk = true, true
		s.peers.announceAtStart(offer)
	}
	return err
}

// confirmClusterRestart awaits a quorum of the set that decides the tables. The one node from which this one has inherited
// the cluster restart may have been excluded by a recovery.
func (s *Service) confirmClusterRestart(ctx context.Context) {
	select {
	case <-s.restart.recorded:
	case <-ctx.Done():
	}
	for startTime := time.Now(); ctx.Err() == nil && !s.restart.isConfirmed.Load(); timing.Sleep(ctx, timing.ComputeRetryDelay(startTime)) {
		if _, err := s.options.Walker.ScanShared(ctx, s.layout.GetPlacement().LocateHash(0), quorumProbeKey, quorumProbeKey+"\x00", 1); err == nil {
			s.restart.isConfirmed.Store(true)
			return
		}
	}
}

type emptyMessage = rpc.JSONMessage[struct{}]

// confirmationMethod succeeds if the callee has the last cluster restart, and reads from a quorum of the set that decides the tables.
var confirmationMethod = rpc.Method[emptyMessage, emptyMessage]{ID: 132, Timeout: 2 * time.Second}

func (s *Service) serveConfirmation(context.Context, *emptyMessage) (*emptyMessage, error) {
	if !s.restart.isRecorded.Load() || !s.hasQuorumNow(s.layout.GetPlacement().LocateHash(0)) {
		return nil, errTableUnconfirmed
	}
	return &emptyMessage{}, nil
}

// delegateConfirmation asks the other nodes in turn, since one may reach a quorum that this node does not. The LineageTransport
// admits the call only under the same lineage id.
func (s *Service) delegateConfirmation(ctx context.Context) {
	interval := timing.MaxRetryDelay
	if s.layout.IsWide() {
		interval = urgentDistantPeerInterval // The callee scans the set directly, and so connects to its nodes.
	}
	for offset := 1; timing.Sleep(ctx, interval) && !s.restart.isConfirmed.Load(); offset++ {
		peer := layout.NodeIndex((int(s.options.Node) + offset) % s.peers.countKnownNodes())
		confirmationMethod.Start(s.transport, peer, &emptyMessage{}, func(_ *emptyMessage, err error) {
			s.restart.isConfirmed.CompareAndSwap(false, err == nil)
		})
	}
}

// RefusesCommits reports whether the node's disks still await the confirmation of the last cluster restart, or of a branch.
func (s *Service) RefusesCommits() bool { return s.restart.refusesCommits() }
