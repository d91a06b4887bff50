package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/system/timing"
)

// This file keeps removed nodes from serving a copy of the cluster after they are restored or formatted again (I17).
// They may know no node that has the newest table, so those nodes call them, and they wait for such a call.

const (
	// formerNodeInterval is the period in which each former node is called by one of the nodes that hold the tables.
	formerNodeInterval = 150 * time.Millisecond
	votingDelay        = 5 * formerNodeInterval
)

// waitForNewerTable lets the node's disks vote after votingDelay. An exchange with a node that votes already does so
// earlier, so only the start of a whole cluster is delayed.
func (s *Service) waitForNewerTable(ctx context.Context) {
	if s.isNewCluster() || timing.Sleep(ctx, votingDelay) {
		s.options.LineageTransport.allowVoting()
	}
}

// isNewCluster reports whether the node has its incarnation before its first boot, and so was formatted together with the cluster file.
func (s *Service) isNewCluster() bool {
	root, err := s.options.Disks.GetRootDisk(0)
	return err == nil && root.WasFormatted() && root.IsFirstBoot() && s.layout.GetPlacement().GetBranch().ID != 0
}

// callFormerNodes rotates through the former nodes. Each node that holds the tables has its own offset, so that
// together they call all in every interval, and one alone calls all in turn.
func (s *Service) callFormerNodes(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		placement, delay := s.layout.GetPlacement(), idleDelay
		callers := placement.ListTableNodes()
		if rank := slices.Index(callers, s.options.Node); rank >= 0 {
			offset := rank + int(s.options.Client.Now().UnixNano()/int64(formerNodeInterval)%int64(len(callers)))
			for index, node := range s.peers.listFormerNodes(placement) {
				if delay = formerNodeInterval; (index+offset)%len(callers) == 0 {
					calls.Go(func() { _ = s.exchangeTables(ctx, node) }) // Most former nodes are switched off.
				}
			}
		}
		placement.WaitForChange(ctx, delay)
	}
}
