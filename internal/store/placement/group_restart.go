package placement

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// This file records a cluster restart when all nodes of a group start while the set that decides the tables keeps running.
// Their disks may have been copied meanwhile, and a restore must tell those copies from the later ones of another group (I12).

// groupStart is what a node knows of the last time that its whole group was down.
type groupStart struct {
	// savedRestart is the last cluster restart of the table that the node has started with, and nil without a table.
	savedRestart *layout.ClusterRestart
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
		if len(own) == 0 || slices.Contains(placement.ListTableNodes(), s.options.Node) {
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
		savedRestarts, hasQuorum := s.inheritGroupStart(ctx, placement.GetSet(voting.Set))
		if !hasQuorum || s.groupStart.isRecorded.Load() {
			continue
		}
		// The node's own savedRestart may be older than the group's stop, but not those of a whole quorum.
		if !slices.Contains(savedRestarts, s.layout.GetPlacement().GetClusterRestart()) {
			s.groupStart.isRecorded.Store(true)
			return
		}
		// A node leaves one turn to each node that ranks before it. An unnecessary cluster restart is harmless.
		if turnCount++; turnCount > int(voting.Index) {
			s.proposeGroupRestart(ctx, savedRestarts)
		}
	}
}

// inheritGroupStart sets groupStart.isRecorded if a node of set has. It returns the savedRestart of each node that has
// answered, and whether those nodes have a quorum.
func (s *Service) inheritGroupStart(ctx context.Context, set *layout.Set) (savedRestarts []layout.ClusterRestart, hasQuorum bool) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answerCount := 0
	for _, location := range set.Disks {
		calls.Go(func() {
			offer, err := s.exchangeOffers(ctx, location.Node)
			if err != nil {
				return
			}
			s.groupStart.isRecorded.CompareAndSwap(false, offer.IsGroupStartRecorded && offer.HasVotingDisk)
			mutex.Lock()
			defer mutex.Unlock()
			if answerCount++; offer.SavedRestart != nil {
				savedRestarts = append(savedRestarts, *offer.SavedRestart)
			}
		})
	}
	calls.Wait()
	return savedRestarts, answerCount >= s.layout.Quorum()
}

// proposeGroupRestart leaves it to the next turn to notice the new table.
func (s *Service) proposeGroupRestart(ctx context.Context, savedRestarts []layout.ClusterRestart) {
	placement, err := s.FetchDecidedTable(ctx)
	if err == nil && slices.Contains(savedRestarts, placement.GetClusterRestart()) && !placement.IsTentative {
		next := *placement.Table
		next.AddGroupRestart(drawID(), s.options.Node)
		_, err = s.ProposeTable(ctx, &next)
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Debug("cannot record the restart of the node's group", "error", err)
	}
}
