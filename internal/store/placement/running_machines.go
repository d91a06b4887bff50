package placement

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
)

// This file tells a former machine whether its successor still runs. Its own dial cannot, since a partition may lie between them.

// successorTimeout exceeds two exchange intervals. A successor counts as stopped once it has called no node for that long.
const successorTimeout = 5 * time.Second

var errSuccessorRuns = errors.New("the newer machine is still running and calls other nodes")

// exchangeTimes has, for each added node, the time of the last call from the machine with its host in the table.
type exchangeTimes struct {
	mutex  sync.Mutex
	byNode map[layout.NodeIndex]time.Time
}

// recordCaller reports whether the machine with the table's host for the sender's node has called within successorTimeout.
func (e *exchangeTimes) recordCaller(members []layout.Member, offer *tableOffer) (isRunning bool) {
	if int(offer.Node) >= len(members) || members[offer.Node].Name == "" {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if offer.Host == members[offer.Node].Host {
		if e.byNode == nil {
			e.byNode = map[layout.NodeIndex]time.Time{}
		}
		e.byNode[offer.Node] = time.Now()
	}
	return time.Since(e.byNode[offer.Node]) < successorTimeout
}

// checkSuccessorSilent fails if any node that answers has had a recent call from the table's machine for this node.
func (s *Service) checkSuccessorSilent(ctx context.Context) error {
	if offers, _ := s.exchangeWithAll(ctx); slices.ContainsFunc(offers, func(offer tableOffer) bool { return offer.IsTableMachineRunning }) {
		return errSuccessorRuns
	}
	return nil
}
