package bucket

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/disktest"
)

func TestConcurrentCreationsTakeLinearWork(t *testing.T) {
	const requestCount, maxWritesPerRequest = 100, 10
	runCluster(t, func(t *testing.T, cluster *disktest.Cluster) {
		var commitCount atomic.Int64
		cluster.Network.SetConditions(rpctest.Conditions{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		cluster.Network.SetFilter(func(envelope rpctest.Envelope) rpctest.Action {
			if envelope.Method == diskapi.Commit.ID && !envelope.IsReply && envelope.To == 0 {
				commitCount.Add(1)
			}
			return rpctest.Deliver
		})
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if err := newGateway(cluster, 0).Create(t.Context(), "name"); err != nil {
					t.Error(err)
				}
			})
		}
		if requests.Wait(); commitCount.Load() > requestCount*maxWritesPerRequest {
			t.Errorf("expected at most %d writes, actual %d", requestCount*maxWritesPerRequest, commitCount.Load())
		}
		t.Logf("%d writes", commitCount.Load())
	})
}
