package listing_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

func (c *testCluster) countFallbacks(reason string) (count int) {
	families, err := c.nodes[0].registry.Gather()
	requireNoError(c.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "shardwalk_list_fallbacks_total" && metric.GetLabel()[0].GetValue() == reason {
				count += int(metric.GetCounter().GetValue())
			}
		}
	}
	return count
}

// dropRequests drops the requests of methods, and counts the requests for shared walks.
func (c *testCluster) dropRequests(methods ...rpc.MethodID) (sharedWalkCount *atomic.Int64) {
	sharedWalkCount = new(atomic.Int64)
	c.network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
		if message.Method == listcache.WalkMethod.ID && !message.IsReply {
			sharedWalkCount.Add(1)
		}
		if slices.Contains(methods, message.Method) {
			return rpctest.Drop
		}
		return rpctest.Deliver
	})
	return sharedWalkCount
}

// The pass has two pages, of which the second needs a block.
func TestFallbackStaysSharedAndIsCounted(t *testing.T) {
	runWithObjects(t, 20, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		sharedWalkCount := cluster.dropRequests(listcache.FetchMethod.ID)
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 10}, selectFirstNode)
		if timeoutCount, allCount := cluster.countFallbacks("timeout"), cluster.sumMetric("shardwalk_list_fallbacks_total"); timeoutCount != 1 || allCount != 1 || sharedWalkCount.Load() < 2 {
			t.Fatalf("timeoutCount=%d, allCount=%d, sharedWalkCount=%d", timeoutCount, allCount, sharedWalkCount.Load())
		}
	})
}

func TestWalkAfterAFailedSharedWalkIsCounted(t *testing.T) {
	runWithObjects(t, 20, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		cluster.dropRequests(listcache.WalkMethod.ID)
		reference.requireExactPass(s3client.ListRequest{}, selectFirstNode)
		if count := cluster.countFallbacks("shared_walk_failed"); count != 1 {
			t.Fatalf("expected 1 fallback, actual %d", count)
		}
	})
}

func TestOverloadRefusalStartsNoWalk(t *testing.T) {
	for name, refused := range map[string]rpc.MethodID{"block": listcache.FetchMethod.ID, "shared walk": listcache.WalkMethod.ID} {
		t.Run(name, func(t *testing.T) {
			runWithObjects(t, 20, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
				pass := cluster.newPass(s3client.ListRequest{MaxKeys: 10})
				if refused == listcache.FetchMethod.ID {
					_, err := pass.readPage(0)
					requireNoError(t, err)
				}
				for index := range nodeCount {
					cluster.nodes[index].refusedMethod.Store(int32(refused))
				}
				_, err := pass.readPage(0)
				if fallbackCount := cluster.sumMetric("shardwalk_list_fallbacks_total"); s3client.GetStatusCode(err) != http.StatusServiceUnavailable || fallbackCount != 0 {
					t.Fatalf("expected status 503 and no fallback, actual %d fallbacks and error %v", fallbackCount, err)
				}
			})
		})
	}
}

// The cluster has 9 groups, so its nodes use intermediaries. Those of node 0 are among the first 6 nodes.
func TestOneOverloadedNodeFailsNoPage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterOfSize(t, 36, nil)
		reference := cluster.newReference()
		reference.putNumbered(2000)
		for _, overloaded := range cluster.nodes[1:6] {
			cluster.dropCaches()
			overloaded.refusedMethod.Store(allMethods)
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 50}, selectFirstNode)
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 50, V1: true}, selectFirstNode)
			overloaded.refusedMethod.Store(0)
		}
	})
}

func TestMarkerPassWalksNoBlockTwiceWhileTheFeedIsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, dropped := range map[string][]rpc.MethodID{
		"no changes":   {changefeed.ChangesMethod.ID},
		"no positions": {changefeed.ChangesMethod.ID, changefeed.PositionMethod.ID},
	} {
		for _, isProxied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isProxied=", isProxied), func(t *testing.T) {
				runWithObjects(t, 400, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
					gateway := 0
					if isProxied {
						gateway = cluster.newFrontend().startProxy(1 << 30).index
					}
					selectAfterPause := func() int {
						time.Sleep(300 * time.Millisecond)
						return gateway
					}
					cluster.dropRequests(dropped...)
					reference.requireExactPass(s3client.ListRequest{MaxKeys: 5}, selectFirstNode)
					blockCount, request := cluster.sumMetric(walksMetric), s3client.ListRequest{MaxKeys: 2, V1: true}
					reference.putNumbered(400)
					reference.requireExactPass(request, selectAfterPause)
					walkCount := cluster.sumMetric(walksMetric) - blockCount
					if t.Logf("the pass caused %d walks of %d blocks", walkCount, blockCount); walkCount > blockCount {
						t.Fatal("expected at most one walk for each block")
					}

					cluster.dropRequests()
					earlierCount := cluster.sumMetric("shardwalk_list_shared_walks_total")
					reference.requireExactPass(request, selectAfterPause)
					if count := cluster.sumMetric("shardwalk_list_shared_walks_total") - earlierCount; count > 100 {
						t.Fatalf("%d of 200 pages needed a walk after the outage", count)
					}
				})
			})
		}
	}
}

// Each pass has a higher epoch, so the block that finally arrives for the first serves no other.
func TestSkippedBlockIsFetchedAgain(t *testing.T) {
	runWithObjects(t, 8, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		cluster.network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			if message.Method == listcache.FetchMethod.ID {
				return rpctest.Hold
			}
			return rpctest.Deliver
		})
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 7}, selectFirstNode)
		cluster.network.SetFilter(nil)
		cluster.network.ReleaseHeld()
		for range 5 {
			time.Sleep(time.Second)
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 7}, selectFirstNode)
		}
		if count := cluster.countFallbacks("timeout"); count < 1 || count > 2 {
			t.Errorf("expected the timeout and at most one page that skips its block, actual %d fallbacks", count)
		}
	})
}
