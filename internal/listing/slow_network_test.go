package listing_test

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/listing/changefeed"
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

// I19, I20. A feed that is late by 1 s is skipped only while other calls are quick.
func TestLateFeedIsAwaitedWhileAllCallsAreSlow(t *testing.T) {
	for delay, expectsWalk := range map[time.Duration]bool{100 * time.Microsecond: true, 10 * time.Millisecond: false} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithObjects(t, 100, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
				request := s3client.ListRequest{Prefix: "d3/k00"}
				for range 20 {
					reference.requireExactPass(request, selectFirstNode)
				}
				cluster.network.SetConditions(rpctest.Conditions{MinDelay: delay})
				cluster.network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
					if envelope.Method == changefeed.ChangesMethod.ID {
						return rpctest.Hold
					}
					return rpctest.Deliver
				})
				timer := time.AfterFunc(time.Second, func() {
					cluster.network.SetFilter(nil)
					cluster.network.ReleaseHeld()
				})
				defer timer.Stop()
				earlierCount := cluster.countFallbacks("feed_unavailable")
				reference.requireExactPass(request, selectFirstNode)
				if count := cluster.countFallbacks("feed_unavailable") - earlierCount; (count > 0) != expectsWalk {
					t.Errorf("delay=%v: %d pages fell back to a walk", delay, count)
				}
				time.Sleep(2 * time.Second)
			})
		})
	}
}
