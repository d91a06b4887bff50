package placement

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/system/timing"
)

// clusterRestartTimeout bounds waitUntilWritable.
const clusterRestartTimeout = 3 * time.Second

// errTableUnconfirmed has the code of diskapi.ErrMoving, so that the caller tries again.
var errTableUnconfirmed = &rpc.Error{Code: diskapi.ErrMoving.Code, Message: "no quorum of the set with hash 0 has confirmed the placement table since the disk's node started, or since a recovery was interrupted"}

// restartState is what a node knows of the last cluster restart, and so whether it may write. It is safe for concurrent use.
type restartState struct {
	layout *layout.Layout
	node   layout.NodeIndex
	// isRecorded is set once the table is known to have the last cluster restart of the set that decides it.
	isRecorded atomic.Bool
	// recorded is closed when that flag changes. isConfirmed is set once a quorum of that set has answered since.
	recorded    chan struct{}
	isConfirmed atomic.Bool
	// hasChangedDrive is set, and driveChanges signaled, when a drive opens that lacks the recorded cluster restart.
	hasChangedDrive atomic.Bool
	driveChanges    chan struct{}
	// needsRestartRecord is set from the open of a drive with an earlier lineage id until the next id. No peer can clear it,
	// because restored peers may have inherited the cluster restart from this node before it noticed the restore.
	needsRestartRecord atomic.Bool
}

func newRestartState(cluster *layout.Layout, node layout.NodeIndex) *restartState {
	return &restartState{layout: cluster, node: node, recorded: make(chan struct{}), driveChanges: make(chan struct{}, 1)}
}

// checkCommit is waitUntilWritable for the node's disks. A gateway's confirmation does not suffice, because it may
// date from before a recovery or a restore that both have missed.
func (r *restartState) checkCommit() error {
	if !r.refusesCommits() {
		return nil
	}
	r.layout.RequestRefresh()
	return errTableUnconfirmed
}

// isTableWritable is isRecorded, except under a tentative table. That yields even to the nodes that the operator has excluded.
func (r *restartState) isTableWritable() bool {
	return r.isRecorded.Load() && !r.layout.GetPlacement().IsTentative
}

// waitUntilWritable returns nil once the node's table has the last cluster restart. Until then it may be that of a backup, and
// precede a table under which no node reads the disks that would acknowledge a write.
func (r *restartState) waitUntilWritable(ctx context.Context) error {
	if r.isTableWritable() {
		return nil
	}
	for startTime := time.Now(); !r.isTableWritable(); timing.Sleep(ctx, timing.ComputeRetryDelay(startTime)) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if r.layout.RequestRefresh(); time.Since(startTime) >= clusterRestartTimeout {
			return fmt.Errorf("%w: no node of set %d has confirmed the placement table since this node started, or since a recovery was interrupted", quorum.ErrNoQuorum, r.layout.GetPlacement().LocateHash(0))
		}
	}
	return nil
}

// inherit trusts only the nodes of the set that decides the tables. Any other may have run throughout a restore.
func (r *restartState) inherit(offer *tableOffer) {
	if !offer.IsClusterRestartRecorded || r.hasLastRestart() {
		return
	}
	placement := r.layout.GetPlacement()
	tableNodes := placement.ListTableNodes()
	// The drives of a sender without a voting disk may be in the middle of a restore, so it keeps no node from proposing.
	if placement.Equals(offer.Lineage) && slices.Contains(tableNodes, offer.Node) && (offer.HasVotingDisk || !slices.Contains(tableNodes, r.node)) {
		r.markRecorded()
	}
}

// hasLastRestart is isTableWritable, unless the node may have kept running through a restore since.
func (r *restartState) hasLastRestart() bool {
	return r.isTableWritable() && !r.hasChangedDrive.Load() && !r.needsRestartRecord.Load()
}

// noteChangedDrive makes recordClusterRestart check the cluster restart again.
func (r *restartState) noteChangedDrive() {
	r.hasChangedDrive.Store(true)
	select {
	case r.driveChanges <- struct{}{}:
	default:
	}
}

func (r *restartState) markRecorded() {
	r.hasChangedDrive.Store(false)
	if !r.isRecorded.Swap(true) {
		close(r.recorded)
	}
}

// refusesCommits reports whether the node's disks still await the confirmation of the last cluster restart, or of a branch.
func (r *restartState) refusesCommits() bool {
	return !r.isConfirmed.Load() || r.layout.GetPlacement().IsTentative
}
