package rebalance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/store/rebalance/planner"
	"shardwalk/internal/system/timing"
)

// maxProposalCount bounds the attempts of a command whose table keeps losing to those of the coordinator.
const maxProposalCount = 8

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
	placement, err := s.fetchDecidedTable(ctx)
	if err != nil {
		return nil, err
	}
	return s.planChange(ctx, placement.NewSuccessor(), change)
}

// ApplyChange starts the moves for change. They replace those of an earlier change that are not switched yet.
func (s *Service) ApplyChange(ctx context.Context, change Change) (plan *planner.Plan, err error) {
	err = s.updateTable(ctx, func(next *layout.Table) error {
		if plan, err = s.planChange(ctx, next, change); err == nil {
			*next = *plan.Table
		}
		return err
	})
	return plan, err
}

// SetPaused stops or resumes copies, switches and the deletion of moved keys. Handoffs always finish.
func (s *Service) SetPaused(ctx context.Context, isPaused bool) error {
	return s.updateTable(ctx, func(next *layout.Table) error {
		next.IsPaused = isPaused
		return nil
	})
}

// CancelMoves abandons the moves that are not switched yet. Sets that have moved stay where they are, and draining nodes stay in the cluster.
func (s *Service) CancelMoves(ctx context.Context) error {
	return s.updateTable(ctx, func(next *layout.Table) error {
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

// RecordRename returns once the table has the name and address of renamed for this node, or ctx has ended. The node's
// drives must have had its entry, so that no machine from an outdated cluster file takes over an index.
func (s *Service) RecordRename(ctx context.Context, renamed layout.Member) {
	// A restored copy decides nothing before its cold start.
	for ; ctx.Err() == nil && s.layout.GetPlacement().Nodes[s.options.Node].Name != renamed.Name; timing.Sleep(ctx, minExchangeInterval) {
		if s.waitForColdStart(ctx) != nil {
			continue
		}
		_ = s.updateTable(ctx, func(next *layout.Table) error { // The loop repeats it.
			s.renameMember(next, renamed)
			return nil
		})
	}
}

func (s *Service) renameMember(next *layout.Table, renamed layout.Member) {
	member := &next.Nodes[s.options.Node]
	member.Name, member.Host, member.S3Port, member.RPCPort = renamed.Name, renamed.Host, renamed.S3Port, renamed.RPCPort
}

// RestoreName replaces Run on a former machine of the node, whose drives are closed. It returns nil once the table has
// former. checkStopped and checkSuccessorSilent fail while the table's machine runs, so a healthy quorum proves that a set can spare its disks.
func (s *Service) RestoreName(ctx context.Context, former layout.Member, checkStopped func(layout.Member) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	defer cancel()
	exchanges.Go(func() { s.runExchanges(ctx) })
	cause := context.DeadlineExceeded
	var silenceStartTime time.Time
	for ; ctx.Err() == nil; timing.Sleep(ctx, exchangeInterval/4) {
		placement := s.layout.GetPlacement()
		if name := s.getOwnName(placement.Table); name == "" {
			continue
		} else if strings.EqualFold(name, former.Name) {
			return nil
		} else if err := checkStopped(placement.Nodes[s.options.Node]); err != nil {
			return err // Nodes with an outdated cluster file would dial this machine instead of that one.
		}
		err := s.waitForColdStart(ctx)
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
			err = s.updateTable(ctx, func(next *layout.Table) error {
				if next.Version != placement.Version+1 {
					return errTableChanged // The checks may be outdated.
				}
				s.renameMember(next, former)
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

// updateTable decides a successor of the newest table, which edit has changed.
func (s *Service) updateTable(ctx context.Context, edit func(next *layout.Table) error) error {
	for range maxProposalCount {
		placement, err := s.fetchDecidedTable(ctx)
		if err != nil {
			return err
		}
		next := placement.NewSuccessor()
		if err := edit(next); err != nil {
			return err
		}
		if isApplied, err := s.proposeTable(ctx, next); isApplied || err != nil {
			return err
		}
	}
	return errors.New("the placement table keeps changing: run the command again")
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
