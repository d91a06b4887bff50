package placement

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/store/heal"
)

// This file keeps a recovery beyond parity from running under a table that is not the newest (I17).

// maxClockDifference is what a signature allows between the clocks of the operator and of this node.
const maxClockDifference = 15 * time.Minute

var errTableChanged = fmt.Errorf("%w: the placement table has changed; check \"shardwalk status\" and run the command again", heal.ErrRefused)

// Recovery is the part of one recovery command that concerns the placement table.
type Recovery struct {
	tables        *Service
	excludedNodes []layout.NodeIndex
	getName       func(layout.NodeIndex) string
}

// NewRecovery returns a recovery in which excludedNodes may fail to answer. getName returns a node's name, for messages.
func NewRecovery(tables *Service, excludedNodes []layout.NodeIndex, getName func(layout.NodeIndex) string) *Recovery {
	return &Recovery{tables: tables, excludedNodes: excludedNodes, getName: getName}
}

// AgreeOnTable gives every known node the newest of their tables. It returns that, and the nodes that did not confirm it.
// It fails if no cluster has been created.
func (r *Recovery) AgreeOnTable(ctx context.Context) (placement *layout.Placement, absent []layout.NodeIndex, err error) {
	placement, absent = r.tables.agreeOnTable(ctx)
	// Formatted disks count as complete, so the report would claim that nothing is lost.
	if r.tables.CheckCreated() != nil {
		return nil, nil, fmt.Errorf("%w: %s", heal.ErrRefused, ErrNoCluster.Message)
	}
	return placement, absent, nil
}

// ChangeLineage gives all nodes a new lineage id before set is recovered. placement is the result of AgreeOnTable, and
// workingSets had a quorum in the survey.
func (r *Recovery) ChangeLineage(ctx context.Context, placement *layout.Placement, set layout.SetIndex, workingSets []layout.SetIndex) error {
	current, err := r.requireAgreement(ctx)
	switch {
	case err != nil:
		return err
	// A concurrent command may have recovered the table set since the survey. A branch would race with its next cluster restart.
	case slices.Contains(workingSets, current.LocateHash(0)) || r.tables.hasQuorumNow(current.LocateHash(0)):
		current, err = r.changeLineageID(ctx)
	case current.LocateHash(0) != placement.LocateHash(0):
		return errTableChanged
	default:
		current, err = r.startBranch(ctx, current, set)
	}
	if err == nil && !current.IsServing(set) {
		return errTableChanged
	}
	return err
}

// ChangeRecoveryID precedes a deletion of lost objects, which a sync must not repeat in its destination.
func (r *Recovery) ChangeRecoveryID(ctx context.Context) error {
	err := r.tables.UpdateTable(ctx, func(next *layout.Table) error {
		next.RecoveryID = drawID()
		return nil
	})
	if err == nil {
		r.tables.agreeOnTable(ctx) // An absent node gets the table with its next exchange.
	}
	return err
}

// changeLineageID records a cluster restart after the newest decided table. A recovery can remove buckets and lower versions,
// and nodes keep cached buckets, blocks and change feeds only under one lineage id.
func (r *Recovery) changeLineageID(ctx context.Context) (*layout.Placement, error) {
	err := r.tables.UpdateTable(ctx, func(next *layout.Table) error {
		next.Version-- // A cluster restart takes the slot of the next version.
		next.AddClusterRestart(drawID())
		next.IsLifecyclePaused = true
		next.RecoveryID = drawID()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return r.requireAgreement(ctx)
}

// startBranch begins a new lineage after base. The set that decides the tables has lost its quorum, so nothing proves
// that base is the last table of its lineage: a node that is absent or unknown may have a later one.
func (r *Recovery) startBranch(ctx context.Context, base *layout.Placement, set layout.SetIndex) (*layout.Placement, error) {
	now, err := r.tables.options.Heal.ReadSetClock(ctx, set)
	if err != nil {
		return nil, err
	}
	// Only their times order two recoveries that do not know of each other.
	if difference := now.Sub(r.tables.options.Client.Now()).Abs(); difference > maxClockDifference {
		return nil, fmt.Errorf("%w: the median clock of set %d differs by %v from that of node %s, expected at most %v; correct the clocks",
			heal.ErrRefused, set, difference.Round(time.Second), r.getName(r.tables.options.Node), maxClockDifference)
	}
	if err := r.spreadBranch(ctx, base.Table, base.GetSet(set), max(base.GetBranch().Generation+1, uint64(max(now.UnixMilli(), 0)))); err != nil {
		return nil, err
	}
	// The branch of a concurrent recovery serves as well as this one.
	current, err := r.requireAgreement(ctx)
	for err == nil && current.IsTentative {
		current, err = r.confirmBranch(ctx, *current.Table)
	}
	if err == nil && current.GetBranch() == base.GetBranch() {
		err = errTableChanged
	}
	return current, err
}

// confirmBranch follows the agreement on a tentative table. No node that the operator has not excluded holds a table to
// which it would yield, and none adopts one any more. Only a confirmed branch may be used for a recovery.
func (r *Recovery) confirmBranch(ctx context.Context, table layout.Table) (*layout.Placement, error) {
	table.IsTentative = false
	encoded, err := encodeTable(&table)
	if err == nil {
		err = r.tables.adoptTable(ctx, &table, encoded, false)
	}
	if err != nil {
		return nil, err
	}
	return r.requireAgreement(ctx)
}

// spreadBranch gives a tentative branch after base to the nodes of set, and then to this node.
func (r *Recovery) spreadBranch(ctx context.Context, base *layout.Table, set *layout.Set, generation uint64) error {
	next := base.NewSuccessor()
	next.IsLifecyclePaused = true // The recovery may bring back earlier rules.
	next.RecoveryID = drawID()
	next.Branches = append(slices.Clip(next.Branches), layout.Branch{Generation: generation, ID: drawID(), FirstVersion: next.Version, NodeCount: r.tables.peers.countKnownNodes()})
	next.IsTentative = len(base.Branches) > 0 // Every table of any incarnation descends from one without a branch.
	encoded, err := encodeTable(next)
	if err != nil {
		return err
	}
	// This node adopts the branch last. If it alone had one and were cut off, its return would supersede a cluster that was never recovered.
	var calls errgroup.Group
	replies := make([]*offerMessage, len(set.Disks))
	for index, location := range set.Disks {
		if location.Node != r.tables.options.Node {
			calls.Go(func() error {
				reply, err := exchangeMethod.Call(ctx, r.tables.transport, location.Node, r.tables.peers.newAnnouncement(next, encoded))
				if err == nil {
					replies[index] = reply
				}
				return err
			})
		}
	}
	err = calls.Wait()
	replies = append(slices.DeleteFunc(replies, func(reply *offerMessage) bool { return reply == nil }), r.tables.newOffer(&next.Lineage))
	// The table set may have regained its quorum since base was read, and have decided a cluster restart.
	if slices.ContainsFunc(replies, func(reply *offerMessage) bool {
		return next.YieldsTo(reply.Value.Lineage) || base.Precedes(reply.Value.Lineage) && next.ConflictsWith(reply.Value.Lineage)
	}) {
		return errTableChanged
	}
	if err != nil {
		return fmt.Errorf("a node of set %d did not receive the placement table; run the command again: %w", set.ID, err)
	}
	return r.tables.adoptTable(ctx, next, encoded, false)
}

func (r *Recovery) requireAgreement(ctx context.Context) (*layout.Placement, error) {
	placement, absent := r.tables.agreeOnTable(ctx)
	return placement, r.CheckConsent(absent)
}

// CheckConsent fails unless the node is in service, and the operator has excluded all of absent.
func (r *Recovery) CheckConsent(absent []layout.NodeIndex) error {
	if err := r.tables.options.LineageTransport.CheckOpen(); err != nil {
		return fmt.Errorf("%w: %v", heal.ErrRefused, err)
	}
	if slices.ContainsFunc(absent, func(node layout.NodeIndex) bool { return !slices.Contains(r.excludedNodes, node) }) {
		return fmt.Errorf("%w: %[2]s did not confirm the placement table, and may have a later one with the data that it moved; start these nodes, or give them up with --without %[2]s",
			heal.ErrRefused, strings.Join(r.ListNames(absent), ","))
	}
	return nil
}

// ListNames returns the names of nodes.
func (r *Recovery) ListNames(nodes []layout.NodeIndex) (names []string) {
	for _, node := range nodes {
		names = append(names, r.getName(node))
	}
	return names
}
