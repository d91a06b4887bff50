package rebalance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance/planner"
)

// Change is an operator's change of the cluster's nodes. The zero value only balances the drives.
type Change struct {
	// Added has the nodes that are to hold disks. The description of one that the table has with drives is ignored.
	Added   map[layout.NodeIndex]layout.Member
	Removed []layout.NodeIndex
	// GetName returns a node's name, for messages.
	GetName func(layout.NodeIndex) string
	// Racks and AcceptsRackRisk are as in planner.Input.
	Racks           layout.Racks
	AcceptsRackRisk bool
}

// PlanChange returns what ApplyChange would do now. An error that wraps heal.ErrRefused says what to do instead.
func (s *Service) PlanChange(ctx context.Context, change Change) (*planner.Plan, error) {
	placement, err := s.tables.FetchDecidedTable(ctx)
	if err != nil {
		return nil, err
	}
	return s.planChange(ctx, placement.NewSuccessor(), change)
}

// ApplyChange starts the moves for change. They replace those of an earlier change that are not switched yet.
func (s *Service) ApplyChange(ctx context.Context, change Change) (plan *planner.Plan, err error) {
	err = s.tables.UpdateTable(ctx, func(next *layout.Table) error {
		if plan, err = s.planChange(ctx, next, change); err == nil {
			*next = *plan.Table
		}
		return err
	})
	return plan, err
}

// SetPaused stops or resumes copies, switches and the deletion of moved keys. Handoffs always finish.
func (s *Service) SetPaused(ctx context.Context, isPaused bool) error {
	return s.tables.UpdateTable(ctx, func(next *layout.Table) error {
		next.IsPaused = isPaused
		return nil
	})
}

// CancelMoves abandons the moves that are not switched yet. Sets that have moved stay where they are, and draining nodes stay in the cluster.
func (s *Service) CancelMoves(ctx context.Context) error {
	return s.tables.UpdateTable(ctx, func(next *layout.Table) error {
		if len(next.Moves) == 0 {
			return fmt.Errorf("%w: no set is being copied, so there is nothing to cancel", heal.ErrRefused)
		}
		next.Moves, next.IsPaused, next.IsCancelled = nil, false, true
		for index := range next.Nodes {
			if member := &next.Nodes[index]; member.State == layout.NodeDraining {
				member.State, member.IsLost = layout.NodeActive, false
			}
		}
		return nil
	})
}

func listNodesWithDrives(table *layout.Table) []layout.NodeIndex {
	var nodes []layout.NodeIndex
	for node, member := range table.Nodes {
		if len(member.Drives) > 0 && member.State != layout.NodeRemoved {
			nodes = append(nodes, layout.NodeIndex(node))
		}
	}
	return nodes
}

func (s *Service) planChange(ctx context.Context, next *layout.Table, change Change) (*planner.Plan, error) {
	for node, member := range change.Added {
		for len(next.Nodes) <= int(node) {
			next.Nodes = append(next.Nodes, layout.Member{State: layout.NodeActive})
		}
		if len(next.Nodes[node].Drives) == 0 {
			next.Nodes[node] = member
		}
		next.Nodes[node].State, next.Nodes[node].IsLost = layout.NodeActive, false
	}
	reports := s.gatherReports(ctx, listNodesWithDrives(next), reportRequest{MeasuresDrives: true})
	for _, node := range change.Removed {
		if int(node) >= len(next.Nodes) || len(next.Nodes[node].Drives) == 0 {
			return nil, fmt.Errorf("%w: node %s holds no disks, so it needs no removal: switch it off", heal.ErrRefused, change.GetName(node))
		}
		if member := &next.Nodes[node]; member.State != layout.NodeRemoved {
			member.State, member.IsLost = layout.NodeDraining, reports[node] == nil
		}
	}
	input := planner.Input{
		Table: next, Parity: s.layout.Parity(), Usages: map[layout.NodeIndex][]planner.DriveUsage{}, GetName: change.GetName,
		Racks: change.Racks, AcceptsRackRisk: change.AcceptsRackRisk, AllowsPartialRepair: len(change.Added)+len(change.Removed) == 0,
	}
	for node, report := range reports {
		input.Usages[node] = report.Drives
	}
	for node := range change.Added {
		if err := checkAddedDrives(next.Nodes[node], reports[node]); err != nil {
			return nil, fmt.Errorf("%w: node %s %v", heal.ErrRefused, change.GetName(node), err)
		}
	}
	plan, err := planner.NewPlan(input)
	if err == nil {
		err = checkOpenFiles(plan.Table, reports, change.GetName)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %v", heal.ErrRefused, err)
	}
	return plan, nil
}

func checkAddedDrives(member layout.Member, report *Report) error {
	if report == nil {
		return errors.New("does not answer: start it with the new cluster file first")
	}
	if len(report.Drives) != len(member.Drives) {
		return fmt.Errorf("runs with %d disks, expected %d: give it the same cluster file", len(report.Drives), len(member.Drives))
	}
	if index := slices.IndexFunc(report.Drives, func(usage planner.DriveUsage) bool { return usage.Error != "" }); index >= 0 {
		return fmt.Errorf("cannot use a drive: %s", report.Drives[index].Error)
	}
	return nil
}

// checkOpenFiles fails if a node has too few file descriptors for its copies in table. It names the node that lacks the most.
func checkOpenFiles(table *layout.Table, reports Reports, getName func(layout.NodeIndex) string) (err error) {
	copyCounts, highestDeficit := make([]int, len(table.Nodes)), 0
	for _, move := range table.Moves {
		for _, child := range move.Children {
			for index, location := range child.Disks {
				if move.IsCopied(&child, layout.DiskIndex(index)) {
					copyCounts[location.Node]++
				}
			}
		}
	}
	for node, copyCount := range copyCounts {
		report := reports[layout.NodeIndex(node)]
		if report == nil || copyCount == 0 {
			continue
		}
		if deficit := copyCount*disk.MinOpenFilesPerDisk - report.SpareOpenFiles; deficit > highestDeficit {
			highestDeficit, err = deficit, fmt.Errorf("node %s would get %d more disks, and needs a limit on open files that is higher by %d; raise it on the storage nodes with \"ulimit -n\" or LimitNOFILE",
				getName(layout.NodeIndex(node)), copyCount, deficit*disk.SubdirectoryOpenFileDivisor)
		}
	}
	return err
}
