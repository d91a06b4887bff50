package listing_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/s3/s3client"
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
