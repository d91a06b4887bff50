package listing_test

import (
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
)

// I19. The restarts discard both feeds of every group but one, so no copy of a block can be revalidated any more.
func TestPagesReturnToTheCacheAfterTheFeedHasRestarted(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		const pageCount = 50
		countFallbacks := func() int {
			earlierCount := f.cluster.sumMetric("shardwalk_list_fallback_pages_total")
			for range pageCount {
				f.requireExactPass(s3client.ListRequest{Prefix: "d3/k00"}, func() int { return 0 })
				time.Sleep(10 * time.Millisecond)
			}
			return f.cluster.sumMetric("shardwalk_list_fallback_pages_total") - earlierCount
		}
		countFallbacks()
		for index := 1; index < len(f.cluster.layout.GetPlacement().StorageNodes()); index++ {
			f.cluster.stopNode(index)
			f.cluster.startNode(index)
		}
		time.Sleep(5 * time.Second)
		if count := countFallbacks(); count > pageCount/10 {
			t.Errorf("%d of %d pages fell back to a walk", count, pageCount)
		}
	})
}
