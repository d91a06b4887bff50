package faults

import (
	"context"
	"fmt"

	"shardwalk/internal/admin"
	"shardwalk/internal/store/rebalance"
)

// ChangeNodes starts the moves that add and remove nodes.
func (i *Injector) ChangeNodes(added, removed []int) {
	getNames := func(nodes []int) (names []string) {
		for _, node := range nodes {
			names = append(names, i.Info.Nodes[node].Name)
		}
		return names
	}
	i.applyToNodes("change the nodes through", []int{0}, func(node int) error {
		ctx, cancel := context.WithTimeout(i.ctx, adminTimeout)
		defer cancel()
		_, err := (&admin.Client{S3: i.Clients[node]}).ChangeNodes(ctx, admin.Change{Added: getNames(added), Removed: getNames(removed)})
		return err
	})
	i.RefreshTable(0)
}

// RefreshTable gives the cluster info the sets of the placement table of node, and reports whether that has a handoff.
func (i *Injector) RefreshTable(node int) (hasHandoff bool) {
	i.applyToNodes("read the placement table of", []int{node}, func(node int) error {
		ctx, cancel := context.WithTimeout(i.ctx, adminTimeout)
		defer cancel()
		table, err := (&admin.Client{S3: i.Clients[node]}).GetTable(ctx)
		if err == nil {
			i.Info.ApplyTable(table)
			hasHandoff = len(table.Handoffs) > 0
		}
		return err
	})
	return hasHandoff
}

// WaitUntilMoved returns once no data remains to move.
func (i *Injector) WaitUntilMoved() {
	ctx, cancel := context.WithTimeout(i.ctx, readyTimeout)
	defer cancel()
	var summary string
	_, err := admin.WaitForMoves(ctx, i.Clients, func(progress *rebalance.Progress, err error) {
		if summary = fmt.Sprint(err); err == nil {
			summary = progress.Summary
		}
	})
	if err != nil {
		i.Abort(fmt.Errorf("wait for the moves, whose last state was %q: %w", summary, err))
	}
	i.RefreshTable(0)
}

// RunMoveOperation pauses or resumes the moves, as soon as the set that holds the table has a quorum.
func (i *Injector) RunMoveOperation(operation admin.MoveOperation) {
	i.waitUntil([]int{0}, func(ctx context.Context, node int) error {
		return (&admin.Client{S3: i.Clients[node]}).RunMoveOperation(ctx, operation)
	})
}
