package listing_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

const (
	walksMetric    = "shardwalk_list_block_walks_total"
	barriersMetric = "shardwalk_list_barriers_total"
)

func runWithObjects(t *testing.T, objectCount int, test func(*testing.T, *testCluster, *referenceBucket)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, nil)
		reference := cluster.newReference()
		reference.putNumbered(objectCount)
		test(t, cluster, reference)
	})
}

func TestListersShareWalks(t *testing.T) {
	runWithObjects(t, 400, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		request := s3client.ListRequest{MaxKeys: 5}
		reference.requireExactPass(request, selectFirstNode)
		blockCount := cluster.sumMetric(walksMetric)
		cluster.dropCaches()
		var listers sync.WaitGroup
		for lister := range 24 {
			listers.Go(func() {
				reference.requireExactPass(s3client.ListRequest{MaxKeys: 5, V1: lister%3 == 0}, func() int { return lister % nodeCount })
			})
		}
		listers.Wait()
		if walkCount := cluster.sumMetric(walksMetric) - blockCount; blockCount < 10 || walkCount > 2*blockCount {
			t.Fatalf("24 listers caused %d walks of %d blocks", walkCount, blockCount)
		}
	})
}

func TestOnePageListingWalksNoBlock(t *testing.T) {
	runWithObjects(t, 100, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		page, err := cluster.newPass(s3client.ListRequest{MaxKeys: 50}).readPage(0)
		requireNoError(t, err)
		synctest.Wait()
		if walkCount := cluster.sumMetric(walksMetric); page.Source != "walk" || walkCount != 0 {
			t.Fatalf("source=%q, walkCount=%d", page.Source, walkCount)
		}
	})
}

func TestNewPassRevalidatesCachedBlocks(t *testing.T) {
	runWithObjects(t, 200, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 10}, selectFirstNode)
		walkCount := cluster.sumMetric(walksMetric)
		for round := range 6 {
			reference.put(fmt.Sprintf("d%d/new", round))
			reference.put("d6/k0006")
			reference.remove(fmt.Sprintf("d%d/k%04d", round, 70+round))
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 10, V1: round%2 == 0}, selectFirstNode)
		}
		if actual := cluster.sumMetric(walksMetric); actual > walkCount+1 {
			t.Fatalf("the later passes walked %d blocks again", actual-walkCount)
		}
	})
}

// Reading a directory by token revalidates only its blocks, so neighboring blocks have different positions.
func TestPageAcrossBlocksIsRevalidatedOnce(t *testing.T) {
	runWithObjects(t, 400, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		const pageSize = 8
		reference.requireExactPass(s3client.ListRequest{MaxKeys: pageSize}, selectFirstNode)
		reference.putNumbered(400)
		reference.requireExactPass(s3client.ListRequest{MaxKeys: pageSize, Prefix: "d3/"}, selectFirstNode)
		synctest.Wait()
		earlierCount := cluster.sumMetric(barriersMetric)
		reference.requireExactPass(s3client.ListRequest{MaxKeys: pageSize, V1: true}, selectFirstNode)
		if actual, pageCount := cluster.sumMetric(barriersMetric)-earlierCount, 400/pageSize; actual > pageCount+5 {
			t.Fatalf("%d pages needed %d barriers", pageCount, actual)
		}
	})
}

func TestPassSurvivesCacheLossAndRestart(t *testing.T) {
	runWithObjects(t, 200, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		request := s3client.ListRequest{MaxKeys: 10}
		pass := cluster.newPass(request)
		actual := pass.finish(func() int {
			switch pass.pageCount {
			case 4:
				cluster.restartAll()
			case 8:
				corruptSavedBlocks(t, cluster)
				cluster.restartAll()
			case 12:
				cluster.dropCaches()
			}
			return pass.pageCount % nodeCount
		})
		requireEntries(t, reference.computeListing(request), actual, request)
		if cluster.sumMetric("shardwalk_list_saved_block_errors_total") == 0 {
			t.Fatal("no corrupted block was detected")
		}
	})
}

func corruptSavedBlocks(t *testing.T, cluster *testCluster) {
	synctest.Wait()
	for _, member := range cluster.nodes {
		names, _ := member.fileSystem.List("/cache")
		for _, name := range names {
			file, err := member.fileSystem.OpenReadWrite("/cache/"+name, "")
			requireNoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 60)
			requireNoError(t, err)
			requireNoError(t, file.Close())
		}
	}
}

func TestSavedBlocksServeAfterRestart(t *testing.T) {
	runWithObjects(t, 200, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		request := s3client.ListRequest{MaxKeys: 10}
		pass := cluster.newPass(request)
		for range 2 {
			_, err := pass.readPage(0)
			requireNoError(t, err)
		}
		reference.requireExactPass(request, selectFirstNode)
		synctest.Wait()
		cluster.restartAll()
		requireEntries(t, reference.computeListing(request), pass.finish(selectFirstNode), request)
		if cluster.sumMetric("shardwalk_list_saved_block_loads_total") == 0 {
			t.Fatal("no saved block was loaded")
		}
	})
}

func TestTokenLifetime(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithObjects(t, 30, func(t *testing.T, cluster *testCluster, _ *referenceBucket) {
		pass := cluster.newPass(s3client.ListRequest{MaxKeys: 5})
		_, err := pass.readPage(0)
		requireNoError(t, err)
		request := pass.request
		time.Sleep(14 * time.Minute)
		cluster.restartAll()
		_, err = pass.readPage(1)
		requireNoError(t, err)
		time.Sleep(2 * time.Minute)
		_, err = cluster.nodes[2].client.ListObjects(t.Context(), request)
		if s3client.GetStatusCode(err) != http.StatusBadRequest || !strings.Contains(err.Error(), "expired") {
			t.Fatalf("expected an expired token, actual %v", err)
		}
	})
}

func TestWarmCacheFailsBeyondParity(t *testing.T) {
	runWithObjects(t, 100, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		request := s3client.ListRequest{MaxKeys: 5}
		pass := cluster.newPass(request)
		for range 3 {
			_, err := pass.readPage(0)
			requireNoError(t, err)
		}
		reference.requireExactPass(request, selectFirstNode)
		cluster.stopNode(6)
		cluster.stopNode(7)
		time.Sleep(2 * time.Second)
		for _, failing := range []*testPass{pass, cluster.newPass(request), cluster.newPass(s3client.ListRequest{V1: true, StartAfter: "d2"})} {
			if _, err := failing.readPage(0); s3client.GetStatusCode(err) != http.StatusServiceUnavailable {
				t.Fatalf("request=%+v: expected 503, actual %v", failing.request, err)
			}
		}
		cluster.startNode(6)
		time.Sleep(10 * time.Second)
		requireEntries(t, reference.computeListing(request), pass.finish(selectFirstNode), request)
	})
}

// The clock is simulated, so the bound is on the hedging delays and not on the machine's speed.
func TestNoPageWaitsForPausedNode(t *testing.T) {
	runWithObjects(t, 200, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		for paused := layout.NodeIndex(1); paused < nodeCount; paused++ {
			cluster.dropCaches()
			cluster.network.Pause(paused)
			lastPageTime := time.Now()
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 10, V1: paused%2 == 0}, func() int {
				if elapsed := time.Since(lastPageTime); elapsed > time.Second {
					t.Fatalf("a page took %v with node %d paused", elapsed, paused)
				}
				lastPageTime = time.Now()
				return 0
			})
			cluster.network.Resume(paused)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestDeletedBucketIsNotServedFromCache(t *testing.T) {
	runWithObjects(t, 40, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		selectOtherNode := func() int { return 3 }
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 5}, selectOtherNode)
		pass := cluster.newPass(s3client.ListRequest{MaxKeys: 5})
		_, err := pass.readPage(3)
		requireNoError(t, err)
		for key := range reference.objects {
			reference.remove(key)
		}
		requireNoError(t, cluster.nodes[0].client.DeleteBucket(t.Context(), testBucket))
		requireNoError(t, cluster.nodes[0].client.CreateBucket(t.Context(), testBucket))
		reference.put("d3/after")
		reference.requireExactPass(s3client.ListRequest{V1: true}, selectOtherNode)
		if _, err := pass.readPage(3); s3client.GetStatusCode(err) != http.StatusBadRequest {
			t.Fatalf("expected the old bucket's token to be refused, actual %v", err)
		}
	})
}

func TestSplitPointsBalanceRanges(t *testing.T) {
	runWithObjects(t, 700, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		for _, prefix := range []string{"", "d3/"} {
			points, err := cluster.nodes[1].client.GetSplitPoints(t.Context(), testBucket, prefix, 4)
			requireNoError(t, err)
			entries, rangeSizes := reference.computeListing(s3client.ListRequest{Prefix: prefix}), make([]int, 4)
			for _, entry := range entries {
				rangeIndex := 0
				for rangeIndex < len(points) && entry.Name > points[rangeIndex] {
					rangeIndex++
				}
				rangeSizes[rangeIndex]++
			}
			for _, size := range rangeSizes {
				if size < len(entries)/20 {
					t.Fatalf("prefix=%q: points=%q give rangeSizes=%v", prefix, points, rangeSizes)
				}
			}
		}
		if walkCount := cluster.sumMetric(walksMetric); walkCount != 0 {
			t.Fatalf("split points walked %d blocks", walkCount)
		}
	})
}
