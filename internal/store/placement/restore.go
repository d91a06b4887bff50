package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/store/heal"
	"shardwalk/internal/system/timing"
)

// This file makes the copied disks of a whole cluster current (I12, I17). One node takes all others through these steps:
//
//  1. Survey. The nodes describe their tables and disks, and planRestore accepts or refuses them.
//  2. Decide. A new table gets a RestoreID, which separates the cluster from its original, and a KeyEpoch.
//  3. Prepare. Each node with data syncs its files, removes its sync marks and saves that table.
//  4. Join. The online disks of each restored set store a new recovery version.
//  5. Adopt. The copies count as current. They catch up as after any stop, and heal the missing disks.
//     If step 2 was left out because only other sets than that of the tables are copies, a new table then pauses expiry.
//  6. Gateways and emptied nodes are prepared too, and restart if they had the table of the original.
//
// An absent disk may have writes from after the backup, and nothing shows that if no cluster restart has followed the backup.
// It lacks the recovery version, so it rejoins as if blank: it keeps its shards, and passes on no record.
//
// No copy votes before every surveyed node with data has the table, so an interrupted restore serves no disabled key.
// No step changes a record, and a repeated restore starts from whatever state it finds.

const (
	// surveyTimeout is how long a restore waits for nodes and disks that may be starting.
	surveyTimeout  = 5 * time.Second
	surveyInterval = 250 * time.Millisecond
	// quorumTimeout is how long it waits for copies that are not recognized, and so catch up by themselves.
	quorumTimeout = time.Minute
)

// Restorer runs a restore, and this node's steps of one that another node runs. It is safe for concurrent use.
type Restorer struct {
	tables *Service
	// restoreSlot holds a token while the node runs a restore.
	restoreSlot     chan struct{}
	restartRequests chan struct{}
}

// NewRestorer adds the steps of a restore to mux.
func NewRestorer(tables *Service, mux *rpc.Mux) *Restorer {
	r := &Restorer{tables: tables, restoreSlot: make(chan struct{}, 1), restartRequests: make(chan struct{}, 1)}
	restoreMethod.Handle(mux, r.serveRestore)
	return r
}

// RestoreOptions configure Restore.
type RestoreOptions struct {
	// DryRun only reports.
	DryRun bool
	// KeepAccessKeys leaves the stored access keys enabled. It is also required if only sets without hash 0 are copies, as after their move.
	KeepAccessKeys bool
	// AssumeCopies treats every set as restored, for copies that keep creation times.
	AssumeCopies bool
	// AssumeOneStop accepts a set that has missed the last start before the backup, or several starts during its move. It looks like one that was copied earlier.
	AssumeOneStop bool
	// GetName returns a node's name, for messages.
	GetName func(layout.NodeIndex) string
}

// RestoreReport says what a restore has found.
type RestoreReport struct {
	// Sets are those that consist of copies. It is empty if there is nothing to restore.
	Sets []RestoredSet `json:"sets"`
	// AbsentNodes did not answer, or are superseded.
	AbsentNodes []string `json:"absent_nodes"`
	// JoiningNodes have missed an earlier restore, and get its placement table. It is empty unless Sets is.
	JoiningNodes []string `json:"joining_nodes"`
	// DisablesAccessKeys is set if the stored access keys are refused until they are rotated.
	DisablesAccessKeys bool `json:"disables_access_keys"`
	// IsApplied is false after a dry run.
	IsApplied bool `json:"is_applied"`
	// TableNode has the placement table of the copies.
	TableNode layout.NodeIndex `json:"-"`
}

// RestoredSet is a set that a restore returns to service.
type RestoredSet struct {
	Set layout.SetIndex `json:"set"`
	// Hashes is its range, which other sets serve once a move has replaced it.
	Hashes layout.HashRange `json:"hashes"`
	// MissingDisks are healed from the others.
	MissingDisks []MissingDisk `json:"missing_disks"`
}

// MissingDisk is a disk that contributes nothing to a restore.
type MissingDisk struct {
	Index layout.DiskIndex `json:"index"`
	Node  string           `json:"node"`
	Cause string           `json:"cause"`
	// IsOnline is set if the disk is blank or outdated, and not absent.
	IsOnline bool `json:"is_online"`
}

// Restore returns the sets that consist of copies to service. It also gives the cluster's table to the nodes that an earlier restore has missed.
func (r *Restorer) Restore(ctx context.Context, options RestoreOptions) (*RestoreReport, error) {
	// Concurrent restores would decide conflicting tables. The command sends them all to one node.
	select {
	case r.restoreSlot <- struct{}{}:
		defer func() { <-r.restoreSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	plan, err := r.surveyUntilComplete(ctx, &options)
	if err != nil {
		return nil, err
	} else if options.DryRun {
		return &plan.report, nil
	}
	prepare := restoreRequest{Step: stepPrepare, Table: plan.encodedTable}
	// Consensus needs one table on all nodes, and an interrupted restore may have left two.
	if !plan.needsBranch {
		err = r.runRestoreStep(ctx, plan, &options, prepare, true)
	}
	if err == nil && plan.needsRestoreID {
		decide := restoreRequest{Step: stepDecide, Table: plan.encodedTable, IsBranch: plan.needsBranch, KeepsAccessKeys: options.KeepAccessKeys, UnixMillis: plan.medianTime.UnixMilli()}
		var decided *nodeSurvey
		if decided, err = r.callRestoreStep(ctx, plan.report.TableNode, &decide); err == nil {
			prepare.Table, prepare.IsNewTable, prepare.IsBranch = decided.Table, true, plan.needsBranch
			err = r.runRestoreStep(ctx, plan, &options, prepare, true)
		}
	}
	if err == nil && len(plan.report.Sets) > 0 {
		r.tables.logger.Warn("restoring the cluster from copies", "set_count", len(plan.report.Sets), "absent_nodes", plan.report.AbsentNodes, "disables_access_keys", plan.report.DisablesAccessKeys)
		// An emptied node joins too, because it may have caught up since the survey.
		join := restoreRequest{Step: stepJoin}
		if err = cmp.Or(r.runRestoreStep(ctx, plan, &options, join, true), r.runRestoreStep(ctx, plan, &options, join, false)); err == nil {
			err = r.runRestoreStep(ctx, plan, &options, restoreRequest{Step: stepAdopt}, true)
		}
	}
	// Before the adoption, a later table would make a repeated restore refuse the copies.
	if err == nil && len(plan.report.Sets) > 0 && !plan.needsRestoreID {
		if _, err = r.callRestoreStep(ctx, plan.report.TableNode, &restoreRequest{Step: stepPause}); err != nil {
			return nil, fmt.Errorf("the copies are in service, but lifecycle expiry may not be paused, so check the rules of each bucket now: %w", err)
		}
	}
	// A node without data may have to restart, and this node may be one.
	if err == nil {
		err = r.runRestoreStep(ctx, plan, &options, prepare, false)
	}
	if err != nil {
		return nil, fmt.Errorf("the restore is unfinished, so run it again: %w", err)
	}
	plan.report.IsApplied = true
	return &plan.report, nil
}

func (r *Restorer) surveyUntilComplete(ctx context.Context, options *RestoreOptions) (*restorePlan, error) {
	for deadline := time.Now().Add(surveyTimeout); ; {
		plan, err := r.surveyNodes(ctx, options)
		if err == nil && plan.isComplete || time.Now().After(deadline) || !timing.Sleep(ctx, surveyInterval) {
			return plan, cmp.Or(ctx.Err(), err)
		}
	}
}

func (r *Restorer) surveyNodes(ctx context.Context, options *RestoreOptions) (*restorePlan, error) {
	surveys := make([]*nodeSurvey, r.tables.peers.countKnownNodes())
	var calls errgroup.Group
	calls.SetLimit(callConcurrency)
	for node := range surveys {
		calls.Go(func() error {
			surveys[node], _ = r.callRestoreStep(ctx, layout.NodeIndex(node), &restoreRequest{Step: stepSurvey}) // The node is then absent.
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	tableNode, err := selectTableNode(surveys, r.tables.layout.Parity(), r.tables.layout.Quorum(), options)
	if err != nil {
		return nil, err
	}
	source, err := r.callRestoreStep(ctx, tableNode, &restoreRequest{Step: stepSurvey, NeedsTable: true})
	if err != nil {
		return nil, fmt.Errorf("read the placement table of node %s: %w", options.GetName(tableNode), err)
	}
	table, err := decodeTable(r.tables.layout, source.Table)
	switch {
	case err != nil:
		return nil, err
	case !table.Equals(surveys[tableNode].Lineage):
		return nil, errTableChanged
	case len(table.Nodes) > len(surveys):
		return nil, fmt.Errorf("%w: node %s knows %d nodes, and the placement table has %d; run the command against a node with the newest cluster file",
			heal.ErrRefused, options.GetName(r.tables.options.Node), len(surveys), len(table.Nodes))
	}
	plan, err := planRestore(table, surveys, r.tables.layout.Parity(), options)
	if err != nil {
		return nil, fmt.Errorf("%w%s", err, describeOriginalTables(table, surveys, options))
	}
	plan.encodedTable, plan.report.TableNode = source.Table, tableNode
	return plan, nil
}

// runRestoreStep sends template to the surveyed nodes with data if hasData is set, and otherwise to the others.
func (r *Restorer) runRestoreStep(ctx context.Context, plan *restorePlan, options *RestoreOptions, template restoreRequest, hasData bool) error {
	var calls errgroup.Group
	calls.SetLimit(callConcurrency)
	failures := make([]error, len(plan.surveys))
	for node, survey := range plan.surveys {
		if survey == nil || survey.HasData != hasData {
			continue
		}
		request := template
		request.BootIDs, request.Recoveries = nil, map[uint64]uint64{}
		for _, bootID := range survey.BootIDs {
			if recovery := plan.recoveries[bootID]; (request.Step != stepJoin || recovery != 0) && (request.Step != stepAdopt || !plan.isLeftToHealing[bootID]) {
				request.BootIDs, request.Recoveries[bootID] = append(request.BootIDs, bootID), recovery
			}
		}
		if request.Step == stepJoin && len(request.BootIDs) == 0 {
			continue
		}
		calls.Go(func() error {
			if _, err := r.callRestoreStep(ctx, layout.NodeIndex(node), &request); err != nil {
				failures[node] = fmt.Errorf("node %s: %w", options.GetName(layout.NodeIndex(node)), err)
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return errors.Join(failures...)
}

func (r *Restorer) callRestoreStep(ctx context.Context, node layout.NodeIndex, request *restoreRequest) (*nodeSurvey, error) {
	method := restoreMethod
	if request.Step == stepSurvey {
		method.Timeout = exchangeMethod.Timeout
	}
	reply, err := method.Call(ctx, r.tables.transport, node, &restoreMessage{Value: *request})
	if err != nil {
		return nil, err
	}
	return &reply.Value, nil
}
