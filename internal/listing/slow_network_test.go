package listing_test

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/s3/s3client"
)

// I19. A cold page needs about ten round trips.
func TestSlowNetworkAddsNoWalksToTheBlocks(t *testing.T) {
	runWithObjects(t, 100, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		cluster.network.SetConditions(rpctest.Conditions{MinDelay: 350 * time.Millisecond})
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 2}, selectFirstNode)
		if count := cluster.countFallbacks("timeout") + cluster.countFallbacks("block_unavailable"); count != 0 {
			t.Errorf("%d pages stopped waiting for their blocks", count)
		}
	})
}
