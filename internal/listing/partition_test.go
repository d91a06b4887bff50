package listing_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// loseSecondSet stops two of the second set's four nodes.
func (c *testCluster) loseSecondSet() {
	c.network.Detach(6)
	c.network.Detach(7)
}

func runProxyTestWithAndWithoutLatency(t *testing.T, test func(*testing.T, *proxyFixture)) {
	t.Parallel()
	t.Run("with latency", func(t *testing.T) { runProxyTestWithLatency(t, test) })
	t.Run("without latency", func(t *testing.T) { runProxyTest(t, test) })
}

func TestNoPassEndsBeyondParity(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTestWithAndWithoutLatency(t, func(t *testing.T, f *proxyFixture) {
		passes := map[int]*testPass{}
		for _, client := range []int{0, f.proxy.index} {
			pass := f.beginPass(f.proxy.index, "d3/")
			for len(pass.entries) < len(f.computeListing(pass.request))-1 {
				pass.requireStatus(client, 0)
			}
			passes[client] = pass
		}
		scan, err := f.frontend.newBlockClient(adminKey).OpenPass(t.Context(), testBucket, "d3/")
		requireNoError(t, err)
		err = blockclient.Scan(t.Context(), scan, "", listBlock, func([]listedEntry) error { return nil })
		requireNoError(t, err)
		f.cluster.loseSecondSet()
		for client, pass := range passes {
			_, err := pass.readPage(client)
			requireStatus(t, "the last page", http.StatusServiceUnavailable, err)
		}
		err = blockclient.Scan(t.Context(), scan, "e", listBlock, func([]listedEntry) error { return nil })
		requireStatus(t, "the end of a scan", http.StatusServiceUnavailable, err)
	})
}

func TestNoCachedPageFollowsARequestWithoutAQuorum(t *testing.T) {
	runProxyTestWithAndWithoutLatency(t, func(t *testing.T, f *proxyFixture) {
		clients := []int{0, f.proxy.index}
		passes := []*testPass{f.beginPass(f.proxy.index, ""), f.beginPass(f.proxy.index, "")}
		passes[0].requireStatus(0, 0)
		f.cluster.loseSecondSet()
		for index, client := range clients {
			for key := range f.objects {
				if _, _, err := f.cluster.nodes[client].client.GetObject(t.Context(), testBucket, key); err != nil {
					break
				}
			}
			_, err := passes[index].readPage(client)
			requireStatus(t, "the next page", http.StatusServiceUnavailable, err)
		}
	})
}

// requirePassWithin requires an exact pass through node 0. maxElapsed is in simulated time.
func (r *referenceBucket) requirePassWithin(maxElapsed time.Duration, request s3client.ListRequest) {
	r.cluster.t.Helper()
	startTime := time.Now()
	r.requireExactPass(request, selectFirstNode)
	if elapsed := time.Since(startTime); elapsed > maxElapsed {
		r.cluster.t.Errorf("the pass took %v, expected at most %v", elapsed, maxElapsed)
	}
}

// Node 0 alone keeps all its links.
func TestNodeThatReachesAllDisksListsDuringAPartialPartition(t *testing.T) {
	for name, sides := range map[string][2][]layout.NodeIndex{"split group": {{4, 5}, {6, 7}}, "separated groups": {{1, 2, 3}, {4, 5, 6, 7}}} {
		t.Run(name, func(t *testing.T) {
			runWithObjects(t, 400, func(_ *testing.T, cluster *testCluster, reference *referenceBucket) {
				cluster.network.Partition(sides[0], sides[1])
				reference.requirePassWithin(100*time.Second, s3client.ListRequest{MaxKeys: 4})
				reference.requirePassWithin(10*time.Second, s3client.ListRequest{MaxKeys: 4, ForceWalk: true})
			})
		})
	}
}

func TestPagesDoNotEachWaitForSilentReporters(t *testing.T) {
	runWithObjects(t, 400, func(_ *testing.T, cluster *testCluster, reference *referenceBucket) {
		cluster.dropRequests(changefeed.ReportMethod.ID)
		reference.requirePassWithin(15*time.Second, s3client.ListRequest{MaxKeys: 4})
	})
}

func TestOnlyOnePageWaitsForABlockThatDoesNotArrive(t *testing.T) {
	runWithObjects(t, 20, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		cluster.dropRequests(listcache.FetchMethod.ID)
		measureSecondPage := func() time.Duration {
			pass, startTime := cluster.newPass(s3client.ListRequest{MaxKeys: 10}), time.Now()
			for range 2 {
				startTime = time.Now()
				_, err := pass.readPage(0)
				requireNoError(t, err)
			}
			return time.Since(startTime)
		}
		if first, repeated := measureSecondPage(), measureSecondPage(); first < 5*time.Second || repeated > time.Second {
			t.Errorf("the page took %v, and then %v", first, repeated)
		}
		cluster.dropRequests()
		time.Sleep(time.Minute)
		earlierCount := cluster.countFallbacks("timeout")
		if measureSecondPage(); cluster.countFallbacks("timeout") != earlierCount {
			t.Error("the page skipped its block after the recovery")
		}
	})
}

func TestGatewayBypassesFailingPeersUntilTheyRecover(t *testing.T) {
	runWithObjects(t, 400, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		cluster.dropRequests(listcache.FetchMethod.ID, listcache.WalkMethod.ID)
		startTime := time.Now()
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 4}, selectFirstNode)
		if elapsed := time.Since(startTime); elapsed > 30*time.Second {
			t.Errorf("100 pages took %v of simulated time", elapsed)
		}
		cluster.dropRequests()
		time.Sleep(time.Minute)
		reference.requireExactPass(s3client.ListRequest{}, selectFirstNode)
		time.Sleep(time.Second)
		earlierCount := cluster.countFallbacks("shared_walk_failed")
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 4}, selectFirstNode)
		if count := cluster.countFallbacks("shared_walk_failed") - earlierCount; count != 0 {
			t.Errorf("%d pages bypassed the peers after their recovery", count)
		}
	})
}

// Such pages read no block. The bucket's record is in the first set, which keeps its quorum.
func TestPagesThatCannotHoldAKeyFailBeyondParity(t *testing.T) {
	runWithObjects(t, 20, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		bucketName := "empty0"
		for suffix := 1; cluster.layout.LocateSet(0, bucketName) != 0; suffix++ {
			bucketName = fmt.Sprint("empty", suffix)
		}
		requireNoError(t, cluster.nodes[0].client.CreateBucket(t.Context(), bucketName))
		requireStatuses := func(expected int) {
			for _, query := range []string{"list-type=2&max-keys=0", "list-type=2&prefix=a&start-after=b", "prefix=a&marker=b", "versions=&prefix=a&key-marker=b"} {
				values, _ := url.ParseQuery(query)
				_, err := cluster.nodes[0].client.Fetch(t.Context(), s3client.Request{Method: http.MethodGet, Bucket: bucketName, Query: values})
				if actual := s3client.GetStatusCode(err); actual != expected || expected == 0 && err != nil {
					t.Errorf("query=%s: expected status %d, actual %d: error=%v", query, expected, actual, err)
				}
			}
		}
		requireStatuses(0)
		cluster.loseSecondSet()
		requireStatuses(http.StatusServiceUnavailable)
	})
}
