package listing_test

import (
	"fmt"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

// Writes on both sides of the listed directory make the feed suspend the whole bucket.
func TestPagesInASuspendedRangeDoNotEachWalkABlock(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		countWalks := func(client int) int {
			earlierCount := f.cluster.sumMetric(walksMetric)
			for range 50 {
				f.requireExactPass(s3client.ListRequest{Prefix: "d3/k00"}, func() int { return client })
				time.Sleep(10 * time.Millisecond)
			}
			return f.cluster.sumMetric(walksMetric) - earlierCount
		}
		f.requireExactPass(s3client.ListRequest{MaxKeys: 5}, f.proxy.selectProxy)
		countWalks(f.proxy.index)
		countWalks(0)
		for index := range 8000 {
			f.remove(fmt.Sprint([]string{"a/", "z/"}[index%2], index))
		}
		for _, client := range []int{0, f.proxy.index} {
			if count := countWalks(client); count > 10 {
				t.Errorf("50 pages of client %d caused %d block walks", client, count)
			}
		}
	})
}
