package placement

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// This file keeps the host of each added node in the placement table. Nodes whose cluster file lacks the node dial
// that host, and a machine from which the node has moved learns from it that its drives are older copies.

// RecordHost returns once the table has the host of listed for this node, or ctx has ended. It waits while the table lacks the node.
// The record makes the previous machine a former one, so a machine whose disks are all blank or offline makes none.
func (s *Service) RecordHost(ctx context.Context, listed layout.Member) {
	hasData := func(status heal.DiskStatus) bool { return status.WasComplete }
	for ; ctx.Err() == nil; timing.Sleep(ctx, minExchangeInterval) {
		placement := s.layout.GetPlacement()
		switch host := s.self.getOwnHost(placement.Table); {
		case host == listed.Host:
			return
		case host == "":
			placement.WaitForChange(ctx, idleDelay)
		// A restored copy decides nothing before its cluster restart.
		case (len(placement.GetDisks(s.options.Node)) == 0 || slices.ContainsFunc(s.options.Heal.GetStatus(), hasData)) && s.restart.waitUntilWritable(ctx) == nil:
			_ = s.UpdateTable(ctx, func(next *layout.Table) error { // The loop repeats it.
				s.self.setAddress(next, listed)
				return nil
			})
		}
	}
}

// RestoreHost replaces Run on a former machine of the node, whose drives are closed. It returns nil once the table has
// former. checkStopped and checkSuccessorSilent fail while the table's machine runs, so a healthy quorum proves that a set can spare its disks.
func (s *Service) RestoreHost(ctx context.Context, former layout.Member, checkStopped func(layout.Member) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	defer cancel()
	exchanges.Go(func() { s.runExchanges(ctx) })
	cause := context.DeadlineExceeded
	var silenceStartTime time.Time
	for ; ctx.Err() == nil; timing.Sleep(ctx, exchangeInterval/4) {
		placement := s.layout.GetPlacement()
		if host := s.self.getOwnHost(placement.Table); host == "" {
			continue
		} else if host == former.Host {
			return nil
		} else if err := checkStopped(placement.Nodes[s.options.Node]); err != nil {
			return err // Nodes with an outdated cluster file would dial this machine instead of that one.
		}
		err := s.restart.waitUntilWritable(ctx)
		for _, set := range listDependentSets(placement, s.options.Node) {
			if err == nil {
				err = s.options.Heal.CheckHealthyQuorum(ctx, set)
			}
		}
		if err == nil {
			// One check proves nothing: the nodes that the successor has called may just have stopped or restarted.
			checkTime := time.Now()
			if err = s.checkSuccessorSilent(ctx); err != nil {
				silenceStartTime = time.Time{}
			} else if silenceStartTime = cmp.Or(silenceStartTime, checkTime); checkTime.Sub(silenceStartTime) < successorTimeout {
				continue
			}
		}
		if err == nil {
			err = s.UpdateTable(ctx, func(next *layout.Table) error {
				if next.Version != placement.Version+1 {
					return errTableChanged // The checks may be outdated.
				}
				s.self.setAddress(next, former)
				return nil
			})
		}
		if err == nil {
			return nil
		} else if ctx.Err() == nil {
			cause = err
		}
	}
	return cause
}

// listDependentSets returns the serving sets that have a disk on node, or a source there whose handoff is unfinished.
func listDependentSets(placement *layout.Placement, node layout.NodeIndex) (sets []layout.SetIndex) {
	for _, id := range placement.GetDisks(node) {
		sets = append(sets, id.Set)
	}
	for _, handoff := range placement.Handoffs {
		if slices.ContainsFunc(handoff.Parent.Disks, func(source layout.Location) bool { return source.Node == node }) {
			for _, child := range handoff.Children {
				sets = append(sets, child.ID)
			}
		}
	}
	slices.Sort(sets)
	return slices.DeleteFunc(slices.Compact(sets), func(set layout.SetIndex) bool { return !placement.IsServing(set) })
}
