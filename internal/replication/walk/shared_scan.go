package walk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple sharedScanRequest sharedScanReply
//msgp:ignore sharedScans sharedScanWaiter
//msgp:replace layout.SetIndex with:uint16
//msgp:replace record.Key with:string

const (
	// delegateDelay is how long a node waits for a delegate that answers pings. It covers the handshakes of a first
	// scan, during which a second delegate would only add to the set's load.
	delegateDelay = time.Second
	delegateCount = 3
	// A delegate runs about sharedScanOverlap scans of a range at once.
	sharedScanOverlap = 2
	maxSharedScans    = 1024
)

var sharedScanMethod = rpc.Method[sharedScanRequest, sharedScanReply]{ID: 60, Timeout: 5 * time.Second}

type sharedScanRequest struct {
	Set        layout.SetIndex
	Start, End record.Key
	Limit      int
}

type sharedScanReply struct {
	Entries     []diskapi.Change
	BucketFence uint64
}

type sharedScanWaiter struct {
	request sharedScanRequest
	respond func(*sharedScanReply, error)
}

// sharedScans is a walker's state as the caller of delegates, and as a delegate.
type sharedScans struct {
	policy  *hedge.Policy
	batcher *coalesce.Batcher[sharedScanWaiter]
}

func newSharedScans(w *Walker) sharedScans {
	return sharedScans{
		policy:  &hedge.Policy{Transport: w.client.Transport, MinDelay: delegateDelay},
		batcher: coalesce.NewBatcher(sharedScanOverlap, maxSharedScans, w.runSharedScans),
	}
}

// ScanShared is ScanSet for a few records that every node needs at the same moment, such as a bucket's or the
// access keys. In a wide cluster one delegate in each group scans for the whole group, so the set's nodes get
// connections and calls from each group instead of each node (journal/wide-cluster.md). The result is as fresh as
// that of ScanSet, because a request shares only a scan that starts after it has arrived.
func (w *Walker) ScanShared(ctx context.Context, set layout.SetIndex, start, end record.Key, limit int) (Result, error) {
	placement := w.layout.GetPlacement()
	if !placement.IsWide() {
		return w.ScanSet(ctx, set, start, end, limit)
	}
	group := placement.FindGroup(w.self)
	if groups := placement.Groups(); group == nil {
		group = &groups[int(w.self)%len(groups)]
	}
	if delegates := hedge.SelectNodes(w.client.Transport, group.Nodes, uint64(set), delegateCount); !w.client.Transport.IsSuspect(delegates[0]) {
		reply, err := hedge.CallBeforeFallback(ctx, w.shared.policy, sharedScanMethod, delegates, &sharedScanRequest{set, start, end, limit})
		if errors.Is(err, rpc.ErrOverloaded) {
			return Result{}, quorum.JoinCause(quorum.ErrNoQuorum, err)
		}
		if err == nil {
			result := Result{Entries: make([]Entry, len(reply.Entries)), BucketFence: reply.BucketFence}
			for index, entry := range reply.Entries {
				result.Entries[index] = Entry(entry)
			}
			return result, nil
		}
	}
	// This node may reach a quorum that its delegates do not.
	return w.ScanSet(ctx, set, start, end, limit)
}

func (w *Walker) receiveSharedScan(request *sharedScanRequest, respond func(*sharedScanReply, error)) {
	if w.layout.GetPlacement().GetSet(request.Set) == nil {
		respond(nil, fmt.Errorf("%w: node %d does not know set %d", diskapi.ErrMoving, w.self, request.Set))
		return
	}
	w.shared.batcher.Add(sharedScanWaiter{*request, respond})
}

func (w *Walker) runSharedScans(waiters []sharedScanWaiter) {
	ctx, cancel := context.WithTimeout(context.Background(), sharedScanMethod.Timeout)
	defer cancel()
	byRequest := map[sharedScanRequest][]sharedScanWaiter{}
	for _, waiter := range waiters {
		byRequest[waiter.request] = append(byRequest[waiter.request], waiter)
	}
	var scans sync.WaitGroup
	for request, sharing := range byRequest {
		scans.Go(func() {
			result, err := w.ScanSet(ctx, request.Set, request.Start, request.End, request.Limit)
			reply := &sharedScanReply{Entries: make([]diskapi.Change, len(result.Entries)), BucketFence: result.BucketFence}
			for index, entry := range result.Entries {
				reply.Entries[index] = diskapi.Change(entry)
			}
			for _, waiter := range sharing {
				waiter.respond(reply, err)
			}
		})
	}
	scans.Wait()
}
