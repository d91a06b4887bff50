package listing_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// countScannedRecords returns the records that all disks scan during action.
func (c *testCluster) countScannedRecords(action func()) int {
	const metric = "shardwalk_disk_scanned_records_total"
	synctest.Wait()
	earlierCount := c.sumMetric(metric)
	action()
	synctest.Wait()
	return c.sumMetric(metric) - earlierCount
}

func TestRepeatedPollScansNoTombstone(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithObjects(t, 0, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		formatKey := func(index int) string { return fmt.Sprintf("queue/%04d", index) }
		// Disks widen a scan to whole digest ranges, which have random sizes of 64 records on average. The
		// tombstones must span many of them, or a small walk passes them all and the page is not classified.
		head := 1400
		for index := range head + 100 {
			if reference.put(formatKey(index)); index < head {
				reference.remove(formatKey(index))
			}
		}
		for _, delimiter := range []string{"", "/"} {
			poll := func() {
				reference.requirePage(s3client.ListRequest{Prefix: "queue/", Delimiter: delimiter, MaxKeys: 3}, head%2)
				reference.remove(formatKey(head))
				head++
			}
			coldCount := cluster.countScannedRecords(poll)
			poll()
			warmCount := 0
			for range 40 {
				warmCount += cluster.countScannedRecords(poll)
			}
			if coldCount == 0 || warmCount > 0 {
				t.Fatalf("delimiter=%q: 40 polls scanned %d records, and the first one %d", delimiter, warmCount, coldCount)
			}
		}
	})
}

// requirePage compares the first page of request with the reference.
func (r *referenceBucket) requirePage(request s3client.ListRequest, nodeIndex int) {
	pass := r.cluster.newPass(request)
	_, err := pass.readPage(nodeIndex)
	requireNoError(r.cluster.t, err)
	requireEntries(r.cluster.t, r.computeListing(request)[:request.MaxKeys], pass.entries, request)
}

func TestTwoSmallPagesWalkNoBlock(t *testing.T) {
	runWithObjects(t, 100, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		pass := cluster.newPass(s3client.ListRequest{MaxKeys: 1})
		for range 2 {
			_, err := pass.readPage(0)
			requireNoError(t, err)
		}
		if synctest.Wait(); cluster.sumMetric(walksMetric) != 0 {
			t.Fatalf("walkCount=%d", cluster.sumMetric(walksMetric))
		}
	})
}

func TestBurstOfWalksWaitsInsteadOfFailing(t *testing.T) {
	runWithObjects(t, 3, func(_ *testing.T, cluster *testCluster, reference *referenceBucket) {
		release := cluster.startHeldWalk(s3client.ListRequest{})
		var listers sync.WaitGroup
		for range 2000 {
			listers.Go(func() { reference.requireExactPass(s3client.ListRequest{ForceWalk: true}, selectFirstNode) })
		}
		release()
		listers.Wait()
	})
}

func TestConcurrentRequestsShareBarriers(t *testing.T) {
	runWithObjects(t, 100, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		const listerCount, pageSize = 40, 2
		cluster.network.SetConditions(rpctest.Conditions{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		var listers sync.WaitGroup
		for range listerCount {
			listers.Go(func() { reference.requireExactPass(s3client.ListRequest{MaxKeys: pageSize, V1: true}, selectFirstNode) })
			time.Sleep(time.Millisecond)
		}
		listers.Wait()
		if actual, pageCount := cluster.sumMetric(barriersMetric), listerCount*100/pageSize; actual > pageCount/4 {
			t.Fatalf("%d pages needed %d barriers", pageCount, actual)
		}
	})
}

// The cluster has 9 groups, and 6 ranges of 6 neighbors.
func TestWideClusterSpreadsBlocksAndBarriersOverIntermediaries(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const wideNodeCount, rangeCount = 36, 6
		cluster := newClusterOfSize(t, wideNodeCount, nil)
		reference := cluster.newReference()
		reference.putNumbered(20)
		type target struct {
			method rpc.MethodID
			node   layout.NodeIndex
		}
		var mutex sync.Mutex
		callers := map[target]map[layout.NodeIndex]bool{}
		cluster.network.SetFilter(func(message rpctest.Envelope) rpctest.Action {
			mutex.Lock()
			defer mutex.Unlock()
			if called := (target{message.Method, message.To}); !message.IsReply && (called.method == changefeed.ChangesMethod.ID || called.method == listcache.FetchMethod.ID) {
				if callers[called] == nil {
					callers[called] = map[layout.NodeIndex]bool{}
				}
				callers[called][message.From] = true
			}
			return rpctest.Deliver
		})
		for gateway := range wideNodeCount {
			reference.put("d6/changed")
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 6, V1: gateway%4 != 0}, func() int { return gateway })
		}
		cluster.network.SetFilter(nil)
		for called, nodes := range callers {
			if len(nodes) > 2*rangeCount {
				t.Errorf("%d nodes called %+v", len(nodes), called)
			}
		}
		for paused := layout.NodeIndex(1); paused < rangeCount; paused++ {
			cluster.dropCaches()
			cluster.network.Pause(paused)
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 6, V1: true}, selectFirstNode)
			cluster.network.Resume(paused)
		}
		if fetchCount, fallbackCount := cluster.sumMetric("shardwalk_list_block_fetches_total"), cluster.sumMetric("shardwalk_list_fallbacks_total"); fetchCount < wideNodeCount || fallbackCount > 0 {
			t.Errorf("fetchCount=%d, fallbackCount=%d", fetchCount, fallbackCount)
		}
	})
}
