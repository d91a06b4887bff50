package listing_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/record"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// gridNodeCount nodes form 9 rows and 4 columns.
const gridNodeCount = 36

func runOnGrid(t *testing.T, objectCount int, test func(*testing.T, *testCluster, *referenceBucket)) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterOfSize(t, gridNodeCount, nil)
		reference := cluster.newReference()
		reference.putNumbered(objectCount)
		test(t, cluster, reference)
	})
}

func listGridNodes(isIncluded func(layout.NodeIndex) bool) (nodes []layout.NodeIndex) {
	for node := range layout.NodeIndex(gridNodeCount) {
		if isIncluded(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// The bucket is one block. Its walk waits for one group for longer than the hedge delays of an owner and of an intermediary.
func TestOwnerThatReportsProgressIsNotHedged(t *testing.T) {
	runOnGrid(t, 8, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		passes := make([]*testPass, gridNodeCount)
		for gateway := range passes {
			passes[gateway] = cluster.newPass(s3client.ListRequest{MaxKeys: 7})
			_, err := passes[gateway].readPage(gateway)
			requireNoError(t, err)
		}
		cluster.dropCaches()
		earlierCount, releaseTime := cluster.sumMetric("shardwalk_list_block_walks_total"), time.Now().Add(2800*time.Millisecond)
		cluster.network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if message.Method == diskapi.Scan.ID && message.To >= gridNodeCount-4 && !message.IsReply && time.Now().Before(releaseTime) {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		time.AfterFunc(time.Until(releaseTime), cluster.network.ReleaseHeld)
		var pages sync.WaitGroup
		for gateway, pass := range passes {
			pages.Go(func() {
				if _, err := pass.readPage(gateway); err != nil {
					t.Errorf("gateway=%d: %v", gateway, err)
				}
			})
		}
		pages.Wait()
		time.Sleep(time.Minute)
		walkCount, fallbackCount := cluster.sumMetric("shardwalk_list_block_walks_total")-earlierCount, cluster.sumMetric("shardwalk_list_fallbacks_total")
		if walkCount != 1 || fallbackCount != 0 {
			t.Errorf("expected 1 walk and no fallback, actual %d and %d", walkCount, fallbackCount)
		}
	})
}

// Node 0 alone keeps all its links.
func TestNodeThatReachesAllDisksListsDuringAPartialPartitionOfAGrid(t *testing.T) {
	others := func(first, end layout.NodeIndex) []layout.NodeIndex {
		return listGridNodes(func(node layout.NodeIndex) bool { return node >= first && node < end })
	}
	for name, sides := range map[string][2][]layout.NodeIndex{
		"split group":      {{4, 5}, {6, 7}},
		"separated row":    {others(1, 4), others(4, gridNodeCount)},
		"separated halves": {others(1, 16), others(16, gridNodeCount)},
	} {
		t.Run(name, func(t *testing.T) {
			runOnGrid(t, 400, func(_ *testing.T, cluster *testCluster, reference *referenceBucket) {
				cluster.network.Partition(sides[0], sides[1])
				reference.requirePassWithin(100*time.Second, s3client.ListRequest{MaxKeys: 4})
				reference.requirePassWithin(10*time.Second, s3client.ListRequest{MaxKeys: 4, ForceWalk: true})
			})
		})
	}
}

func TestGridFallsBackWhenAMethodIsLost(t *testing.T) {
	for name, dropped := range map[string][]rpc.MethodID{
		"reports":                 {changefeed.ReportMethod.ID},
		"blocks and shared walks": {listcache.FetchMethod.ID, listcache.WalkMethod.ID},
	} {
		t.Run(name, func(t *testing.T) {
			runOnGrid(t, 400, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
				cluster.dropRequests(dropped...)
				reference.requirePassWithin(30*time.Second, s3client.ListRequest{MaxKeys: 4})
				if slices.Contains(dropped, listcache.WalkMethod.ID) && cluster.countFallbacks("shared_walk_failed") == 0 {
					t.Error("no fallback was counted")
				}
			})
		})
	}
}

// I3 without periodic confirmations: a pass cannot end at once, and no page is served once its report has expired.
func TestGridServesNoPageBeyondParity(t *testing.T) {
	runOnGrid(t, 400, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		ending, continuing := cluster.newPass(s3client.ListRequest{MaxKeys: 150}), cluster.newPass(s3client.ListRequest{MaxKeys: 20})
		for range 2 {
			ending.requireStatus(0, 0)
			continuing.requireStatus(9, 0)
		}
		cluster.loseSecondSet()
		expiryTime := time.Now().Add(2 * time.Second)
		_, err := ending.readPage(0)
		requireStatus(t, "the last page", http.StatusServiceUnavailable, err)
		time.Sleep(time.Until(expiryTime))
		_, err = continuing.readPage(9)
		requireStatus(t, "a page after the expiry of the report", http.StatusServiceUnavailable, err)
	})
}

// No owner of the marker reaches a quorum, but node 0 does. If the home set is its own, another one is split.
func TestGatewayTakesItsEpochWhileTheHomeGroupIsSplit(t *testing.T) {
	runOnGrid(t, 400, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		current, err := cluster.nodes[0].core.Buckets.Get(t.Context(), testBucket)
		requireNoError(t, err)
		placement := cluster.layout.GetPlacement()
		nodes := placement.Groups()[max(1, placement.GetGroup(record.LocateHomeSet(cluster.layout, current.ID)))].Nodes
		cluster.network.Partition(nodes[:2], nodes[2:])
		reference.requirePassWithin(100*time.Second, s3client.ListRequest{MaxKeys: 4})
	})
}
