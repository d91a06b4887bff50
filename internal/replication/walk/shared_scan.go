package walk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple setScanRequest setScanReply
//msgp:replace layout.SetIndex with:uint16
//msgp:replace record.Key with:string

// startupTime is how long after its start a node takes failed scans for a sign that the other nodes are starting too.
const startupTime = 30 * time.Second

// setScanMethod asks a node of a set's group to scan the set.
var setScanMethod = rpc.Method[setScanRequest, setScanReply]{ID: 87, Timeout: 5 * time.Second}

type setScanRequest struct {
	Set        layout.SetIndex
	Start, End record.Key
	Limit      int
	// DelimiterOffset and Delimiter are a record.Rollup.
	DelimiterOffset int
	Delimiter       string
}

type setScanReply struct {
	Entries     []diskapi.Change
	BucketFence uint64
}

func (r *setScanReply) getResult() Result {
	result := Result{Entries: make([]Entry, len(r.Entries)), BucketFence: r.BucketFence}
	for index, entry := range r.Entries {
		result.Entries[index] = Entry(entry)
	}
	return result
}

func newSharedScans(client *quorum.Client, router grid.Router) *grid.MergedCall[setScanRequest, setScanReply] {
	return grid.NewMergedCall(client.Lifetime, router, grid.Procedure[setScanRequest, setScanReply]{
		Method: setScanMethod, ForwardID: 86,
		Locate: func(request *setScanRequest) grid.Target {
			return grid.Target{Hash: client.Layout.HashName(0, string(request.Start)), Set: request.Set, HasSet: true}
		},
	})
}

// ScanShared is ScanSet for a few records that every node needs at the same moment, such as a bucket's or the
// access keys. In a wide cluster it is a grid.MergedCall.
func (w *Walker) ScanShared(ctx context.Context, set layout.SetIndex, start, end record.Key, limit int) (Result, error) {
	if w.layout.IsWide() {
		reply, err := w.callSharedScan(ctx, setScanRequest{Set: set, Start: start, End: end, Limit: limit})
		if err == nil {
			w.startupEnd.Store(nil)
			return reply.getResult(), nil
		}
		// After a restart of the cluster, all nodes would otherwise connect to those of one set.
		if errors.Is(err, rpc.ErrOverloaded) || w.isStarting() {
			return Result{}, quorum.JoinCause(quorum.ErrNoQuorum, err)
		}
	}
	// In a partial partition, this node may reach a quorum that the owners do not.
	return w.ScanSet(ctx, set, start, end, limit)
}

func (w *Walker) isStarting() bool {
	startupEnd := w.startupEnd.Load()
	return startupEnd != nil && time.Now().Before(*startupEnd)
}

// callSharedScan waits for a newer placement table while the node has no fallback. It may not know the cluster's history yet.
func (w *Walker) callSharedScan(ctx context.Context, request setScanRequest) (*setScanReply, error) {
	if !w.isStarting() {
		return w.sharedScans.Call(ctx, request)
	}
	return quorum.FollowMoves(ctx, w.layout, w.client.Transport, func(*layout.Placement) (*setScanReply, error) { return w.sharedScans.Call(ctx, request) })
}

// scanThroughColumn is scanOneSet, but in a wide cluster it first asks the node of this column in the group of set (I21).
func (w *Walker) scanThroughColumn(ctx context.Context, placement *layout.Placement, set layout.SetIndex, start, end record.Key, rollup record.Rollup, limit int) (Result, error) {
	if group := &placement.Groups()[placement.GetGroup(set)]; placement.IsWide() && !slices.Contains(group.Nodes, w.self) && limit <= maxScanLimit {
		method := setScanMethod
		method.Lane = rpc.LaneBulk
		request := &setScanRequest{set, start, end, limit, rollup.Offset, string(rollup.Delimiter)}
		reply, err := hedge.CallBeforeFallback(ctx, w.setScanPolicy, method, w.router.SelectInGroup(group, w.router.GetColumn(placement)), request)
		if err == nil {
			return reply.getResult(), nil
		} else if isFinalOutcome(ctx, err) {
			return Result{}, quorum.JoinCause(quorum.ErrNoQuorum, err)
		}
	}
	return w.scanOneSet(ctx, set, start, end, rollup, limit)
}

func (w *Walker) serveSetScan(ctx context.Context, request *setScanRequest) (*setScanReply, error) {
	if w.layout.GetPlacement().GetSet(request.Set) == nil {
		w.layout.RequestRefresh()
		return nil, fmt.Errorf("%w: node %d does not know set %d", diskapi.ErrMoving, w.self, request.Set)
	}
	if err := w.client.CheckReachable(request.Set); err != nil {
		return nil, err
	}
	rollup := record.Rollup{Offset: request.DelimiterOffset, Delimiter: []byte(request.Delimiter)}
	result, err := w.ScanSetDelimited(ctx, request.Set, request.Start, request.End, rollup, request.Limit)
	reply := &setScanReply{Entries: make([]diskapi.Change, len(result.Entries)), BucketFence: result.BucketFence}
	for index, entry := range result.Entries {
		reply.Entries[index] = diskapi.Change(entry)
	}
	return reply, err
}
