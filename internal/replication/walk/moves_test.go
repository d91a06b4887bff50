package walk

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

// The second of two groups awaits its handoff for 5 s. The first must not be scanned at each retry of each walk.
func TestWalksShareAProbeDuringAHandoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, groupSize, walkCount = 8, 4, 20
		cluster, err := layout.New(layout.Shape{DiskCounts: slices.Repeat([]int{1}, nodeCount), SetSize: groupSize, Parity: 1})
		if err != nil {
			t.Fatal(err)
		}
		var scanCount atomic.Int64
		network, handoffEnd := rpctest.NewNetwork(1), time.Now().Add(5*time.Second)
		for node := range layout.NodeIndex(nodeCount) {
			mux := new(rpc.Mux)
			walkGroupMethod.Handle(mux, func(_ context.Context, request *groupRequest) (*Objects, error) {
				if node >= groupSize && time.Now().Before(handoffEnd) {
					return nil, diskapi.ErrMoving
				}
				if node < groupSize && request.Range.Bucket != 0 {
					scanCount.Add(1)
				}
				return &Objects{Block: new(block.Builder).Finish(request.Range.Start, request.Range.End)}, nil
			})
			network.Attach(node, mux)
			defer network.Detach(node)
		}
		walker := NewWalker(Options{Client: quorum.NewClient(cluster, network.Attach(nodeCount, nil), time.Now), Self: nodeCount})
		defer network.Detach(nodeCount)
		var walks sync.WaitGroup
		for range walkCount {
			walks.Go(func() {
				if _, err := walker.WalkObjects(t.Context(), Range{Bucket: 1, End: "z"}, 100); err != nil {
					t.Error(err)
				}
			})
		}
		walks.Wait()
		if actual := scanCount.Load(); actual > 2*walkCount {
			t.Errorf("expected at most 2 scans for each of %d walks, actual %d", walkCount, actual)
		}
	})
}
