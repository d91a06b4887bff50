package placement

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/heal"
)

// This file gives a newly formatted cluster its incarnation (I17). Machines that are formatted one by one cannot
// know whether their cluster file is that of a new cluster or an old copy, so only an operator's command creates one.

// incarnationDelay is how long formatted nodes wait for a call from a cluster that exists already. It exceeds
// votingDelay, because it is paid only once.
const incarnationDelay = 5 * time.Second

const missingClusterLogInterval = time.Minute

// ErrClusterExists is the final refusal of CreateCluster.
var ErrClusterExists = fmt.Errorf(`%w: the cluster exists already, and nothing was changed; "shardwalk status" shows its state`, heal.ErrRefused)

// NewAbsentAddedNodeError explains why no cluster is created while the added node with that name does not answer.
func NewAbsentAddedNodeError(name string) error {
	return fmt.Errorf(`%s was added to an existing cluster, does not answer, and may have its data; start it, or run "shardwalk init" for a new cluster file`, name)
}

// drawID returns a random number above formattedLineageID that a JSON reader with floating-point numbers keeps exact.
func drawID() uint64 { return 1<<52 | rand.Uint64N(1<<52) }

func newIncarnation(now time.Time) []layout.Branch {
	return []layout.Branch{{Generation: uint64(max(now.UnixMilli(), 1)), ID: drawID()}}
}

// EncodeNewClusterTable returns the table for the disks of a cluster whose file is written only after they are all formatted.
func EncodeNewClusterTable(cluster *layout.Layout) ([]byte, error) {
	table := *cluster.GetInitialPlacement().Table
	table.Branches = newIncarnation(time.Now())
	return encodeTable(&table)
}

// EncodeFormattedNodeTable returns the table for the disks of a node that is formatted from an existing cluster file.
// It has no incarnation, and identifies this formatting of the node.
func EncodeFormattedNodeTable(cluster *layout.Layout, node layout.NodeIndex) ([]byte, error) {
	table := *cluster.GetInitialPlacement().Table
	table.FormatIDs = map[layout.NodeIndex]uint64{node: drawID()}
	return encodeTable(&table)
}

func awaitsIncarnation(table *layout.Table) bool {
	return len(table.Branches) == 0 && table.FormatIDs != nil
}

// isLeftoverGatewayTable reports whether table is only in the state directory of a gateway, and has only the initial
// nodes and sets. A new incarnation needs a formatted quorum in each set, so that cluster's data would be lost already.
func (s *Service) isLeftoverGatewayTable(offer *tableOffer, table *layout.Table) bool {
	initial := s.layout.GetInitialPlacement()
	for index, member := range table.Nodes {
		if node := layout.NodeIndex(index); len(member.Drives) > 0 && (node == offer.Node || len(initial.GetDisks(node)) == 0) {
			return false
		}
	}
	return !offer.IsClusterRestartRecorded && table.NextSet == initial.NextSet
}

// CheckCreated fails while the node knows no incarnation, and it or a peer is newly formatted.
func (s *Service) CheckCreated() error {
	if table := s.layout.GetPlacement().Table; awaitsIncarnation(table) || len(table.Branches) == 0 && s.hasFormattedPeer.Load() {
		return ErrNoCluster
	}
	return nil
}

// awaitIncarnation returns once the node has an incarnation. Until then it logs which command is missing.
func (s *Service) awaitIncarnation(ctx context.Context) {
	for delay := incarnationDelay; ctx.Err() == nil; {
		placement := s.layout.GetPlacement()
		if len(placement.Branches) > 0 {
			return
		}
		if placement.WaitForChange(ctx, delay) && s.layout.GetPlacement() == placement && s.CheckCreated() != nil {
			s.logger.Warn(ErrNoCluster.Message)
			if awaitsIncarnation(placement.Table) {
				s.hasAwaitedExistingCluster.Store(true)
			}
			delay = missingClusterLogInterval
		} else {
			delay = incarnationDelay
		}
	}
}

// CreateCluster decides the incarnation of the formatted nodes. Its error wraps ErrClusterExists if they belong to a
// cluster already, and a later call may succeed after any other. It finishes the decision of an interrupted call.
func (s *Service) CreateCluster(ctx context.Context, getName func(layout.NodeIndex) string) error {
	placement := s.layout.GetPlacement()
	switch {
	case len(placement.Branches) > 0:
		return ErrClusterExists
	case !awaitsIncarnation(placement.Table):
		return fmt.Errorf("%s has no formatted disks", getName(s.options.Node))
	case !s.hasAwaitedExistingCluster.Load():
		return fmt.Errorf("%s waits %v after its start for a call from an existing cluster", getName(s.options.Node), incarnationDelay)
	}
	err := s.proposeIncarnation(ctx, placement, getName)
	current := s.layout.GetPlacement()
	if len(current.Branches) == 0 {
		return cmp.Or[error](err, ErrNoCluster)
	} else if node := s.options.Node; current.FormatIDs[node] != placement.FormatIDs[node] {
		return ErrClusterExists
	}
	return nil
}

func (s *Service) proposeIncarnation(ctx context.Context, placement *layout.Placement, getName func(layout.NodeIndex) string) error {
	table := *placement.Table
	table.Branches, table.FormatIDs = newIncarnation(s.options.Client.Now()), map[layout.NodeIndex]uint64{}
	offers, absentNodes := s.exchangeWithAll(ctx)
	if index := slices.IndexFunc(absentNodes, s.layout.IsAddedNode); index >= 0 {
		return NewAbsentAddedNodeError(getName(absentNodes[index]))
	}
	for _, offer := range offers {
		if offer.FormatID != 0 {
			table.FormatIDs[offer.Node] = offer.FormatID
		}
	}
	for _, set := range table.Sets {
		var absentNames []string
		for _, location := range set.Disks {
			if table.FormatIDs[location.Node] == 0 {
				absentNames = append(absentNames, getName(location.Node))
			}
		}
		if len(absentNames) > s.layout.Parity() {
			slices.Sort(absentNames)
			return fmt.Errorf(`set %d has no quorum of formatted disks, because these nodes do not answer or were not formatted with "shardwalk init --format": %s`,
				set.ID, strings.Join(slices.Compact(absentNames), ", "))
		}
	}
	encoded, err := encodeTable(&table)
	if err != nil || s.layout.GetPlacement() != placement {
		return err
	}
	sequence := s.getSequence(placement.Table)
	sequence.Client = quorum.NewClient(s.layout, s.transport, s.options.Client.Now)
	sequence.Client.Node = s.options.Node
	sequence.Walker = walk.NewWalker(walk.Options{Client: sequence.Client, Self: s.options.Node})
	if encoded, err = sequence.Decide(ctx, 0, rand.Uint64(), encoded); err != nil {
		return err
	}
	return s.adoptDecidedTable(ctx, encoded, s.peers.announceOffer)
}
