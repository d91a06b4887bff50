package rebalance

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/replication/quorum"
)

// This file spreads decided tables. A proposer tells every node, and a node that missed that finds out by asking.

const (
	exchangeInterval = 2 * time.Second
	// minExchangeInterval bounds the exchanges that failing requests can cause.
	minExchangeInterval = 100 * time.Millisecond
	// randomPeerCount nodes are asked as well when the usual peer fails, since it may have left the cluster.
	randomPeerCount = 3
	// One random node is asked in every exchange, or in a wide cluster in one of wideRandomPeerOdds.
	wideRandomPeerOdds = 30
)

// tableOffer is both messages of an exchange. Table is empty unless the receiver is known or expected to lack it.
type tableOffer struct {
	Version uint64
	Table   []byte `json:",omitempty"`
}

type offerMessage = rpc.JSONMessage[tableOffer]

var exchangeMethod = rpc.Method[offerMessage, offerMessage]{ID: 130, Timeout: 2 * time.Second, IsUrgent: true}

func (s *Service) serveExchange(ctx context.Context, request *offerMessage) (*offerMessage, error) {
	if err := s.acceptOffer(ctx, request.Value); err != nil {
		return nil, err
	}
	version, encoded := s.getEncodedTable()
	if version <= request.Value.Version {
		encoded = nil
	}
	return &offerMessage{Value: tableOffer{version, encoded}}, nil
}

func (s *Service) acceptOffer(ctx context.Context, offer tableOffer) error {
	if len(offer.Table) == 0 || offer.Version <= s.layout.GetPlacement().Version {
		return nil
	}
	return s.adoptEncodedTable(ctx, offer.Table)
}

// exchangeTables returns nil once this node and peer both have the later of their tables.
func (s *Service) exchangeTables(ctx context.Context, peer layout.NodeIndex) error {
	version, encoded := s.getEncodedTable()
	reply, err := exchangeMethod.Call(ctx, s.transport, peer, &offerMessage{Value: tableOffer{Version: version}})
	if err == nil && reply.Value.Version < version {
		reply, err = exchangeMethod.Call(ctx, s.transport, peer, &offerMessage{Value: tableOffer{version, encoded}})
	}
	if err != nil {
		return err
	}
	return s.acceptOffer(ctx, reply.Value)
}

// countKnownNodes includes the nodes of the cluster file that the table does not have yet.
func (s *Service) countKnownNodes() int {
	return max(s.layout.NodeCount(), len(s.layout.GetInitialPlacement().Nodes))
}

// adoptAndAnnounce adopts a decided table. If that is news to this node, it also sends the table to all others.
func (s *Service) adoptAndAnnounce(ctx context.Context, encoded []byte) error {
	table, err := s.decodeTable(encoded)
	if err != nil || table.Version <= s.layout.GetPlacement().Version {
		return err
	}
	offer := &offerMessage{Value: tableOffer{table.Version, encoded}}
	for node := range layout.NodeIndex(s.countKnownNodes()) {
		if node != s.options.Node {
			exchangeMethod.Start(s.transport, node, offer, func(*offerMessage, error) {})
		}
	}
	return s.adoptTable(ctx, table, encoded)
}

// listTableNodes returns the nodes of the set that holds the tables.
func listTableNodes(placement *layout.Placement) []layout.NodeIndex {
	var nodes []layout.NodeIndex
	for _, location := range placement.Sets[0].Disks {
		nodes = append(nodes, location.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// runExchanges compares tables with one node of the set that holds them, at intervals and on request. Each node
// keeps to one such peer, so that a large cluster needs few connections. It also asks random nodes, because nodes
// that are each other's usual peers may all have missed a table.
func (s *Service) runExchanges(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var hasUsualPeerAnswered atomic.Bool
	for {
		placement := s.layout.GetPlacement()
		candidates := slices.DeleteFunc(listTableNodes(placement), func(node layout.NodeIndex) bool { return node == s.options.Node })
		peers := hedge.SelectNodes(s.transport, candidates, uint64(s.options.Node), s.layout.Parity()+1)
		usualCount, randomCount := min(len(peers), 1), 0
		if peers = peers[:usualCount]; !hasUsualPeerAnswered.Swap(false) {
			randomCount = randomPeerCount
		} else if !placement.IsWide() || rand.IntN(wideRandomPeerOdds) == 0 {
			randomCount = 1
		}
		for range randomCount {
			peers = append(peers, layout.NodeIndex(rand.IntN(s.countKnownNodes())))
		}
		for rank, peer := range peers {
			calls.Go(func() {
				if peer != s.options.Node && s.exchangeTables(ctx, peer) == nil {
					hasUsualPeerAnswered.CompareAndSwap(false, rank < usualCount)
				}
			})
		}
		if !waitForChange(ctx, placement, minExchangeInterval) {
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

// spreadSwitch returns once the nodes of Q of the parent's disks have this node's table, in which parent is replaced.
//
// Those disks no longer answer for the parent, so it can never have a quorum again. Without this step, a disk that
// was restored from an old copy after its seal could catch up and vote for the parent, behind its finished child.
func (s *Service) spreadSwitch(ctx context.Context, parent *layout.Set) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(parent.Disks))
	for _, location := range parent.Disks {
		go func() { results <- s.exchangeTables(ctx, location.Node) }()
	}
	var cause error
	informedCount := 0
	for range parent.Disks {
		if err := <-results; err != nil {
			cause = cmp.Or(cause, err)
		} else if informedCount++; informedCount == s.layout.Quorum() {
			return nil
		}
	}
	return fmt.Errorf("%w: only %d disks of set %d know that it is replaced: %w", quorum.ErrNoQuorum, informedCount, parent.ID, cause)
}
