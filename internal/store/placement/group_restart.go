package placement

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// This file records a cluster restart when all nodes of a group start while the set that decides the tables keeps running.
// Their disks may have been copied meanwhile, and a restore must tell those copies from the later ones of another group (I12).

// groupStart is what a node knows of the last time that its whole group was down.
type groupStart struct {
	// savedRestart is the last cluster restart of the table that the node has started with.
	savedRestart layout.ClusterRestart
	// isRecorded is set once a cluster restart is known to follow that time.
	isRecorded atomic.Bool
}

// recordGroupRestart runs until groupStart.isRecorded. It waits for a disk that votes, so copies that await a restore record nothing.
func (s *Service) recordGroupRestart(ctx context.Context) {
	select {
	case <-s.restart.recorded:
	case <-ctx.Done():
	}
	for turnCount, startTime := 0, time.Now(); ctx.Err() == nil && !s.groupStart.isRecorded.Load(); timing.Sleep(ctx, timing.ComputeRetryDelay(startTime)) {
		placement := s.layout.GetPlacement()
		own := placement.GetDisks(s.options.Node)
		// recordClusterRestart covers the group of the set that decides the tables.
		if len(own) == 0 || placement.GetClusterRestart() != s.groupStart.savedRestart || slices.Contains(placement.ListTableNodes(), s.options.Node) {
			s.groupStart.isRecorded.Store(true)
			return
		}
		statuses := s.options.Heal.GetStatus()
		votingIndex := slices.IndexFunc(statuses, func(status heal.DiskStatus) bool {
			return status.Phase == heal.PhaseHealthy || status.Phase == heal.PhaseHealing
		})
		if votingIndex < 0 || !placement.IsServing(statuses[votingIndex].Disk.Set) || placement.IsTentative {
			continue
		}
		voting := statuses[votingIndex].Disk
		// A node leaves one turn to each node that ranks before it. An unnecessary cluster restart is harmless.
		if s.inheritGroupStart(ctx, placement.GetSet(voting.Set)) {
			if turnCount++; turnCount > int(voting.Index) && !s.groupStart.isRecorded.Load() {
				s.proposeGroupRestart(ctx)
			}
		}
	}
}

// inheritGroupStart sets groupStart.isRecorded if a node of set has. It reports whether the nodes of a quorum have answered.
func (s *Service) inheritGroupStart(ctx context.Context, set *layout.Set) bool {
	var answerCount atomic.Int64
	var calls errgroup.Group
	for _, location := range set.Disks {
		calls.Go(func() error {
			offer, err := s.exchangeOffers(ctx, location.Node)
			if err == nil {
				answerCount.Add(1)
				s.groupStart.isRecorded.CompareAndSwap(false, offer.IsGroupStartRecorded && offer.HasVotingDisk)
			}
			return err
		})
	}
	_ = calls.Wait() // answerCount has the result.
	return int(answerCount.Load()) >= s.layout.Quorum()
}

// proposeGroupRestart leaves it to the next turn to notice the new table.
func (s *Service) proposeGroupRestart(ctx context.Context) {
	placement, err := s.FetchDecidedTable(ctx)
	if err == nil && placement.GetClusterRestart() == s.groupStart.savedRestart && !placement.IsTentative {
		next := *placement.Table
		next.AddClusterRestart(drawID())
		_, err = s.ProposeTable(ctx, &next)
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Debug("cannot record the restart of the node's group", "error", err)
	}
}
