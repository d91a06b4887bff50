package simulation

import (
	"context"
	"errors"
	"flag"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/bucket"
)

var wideGroupCount = flag.Int("wide-groups", 0, "run TestFirstUseReachesTheHomeSetFromOneOwner with this many groups of 16 nodes")

func newWideScenario() scenario {
	return newQuietScenario(topology{nodeCount: 36, disksPerNode: 1, setSize: 4, parity: 1})
}

// Every node looks up an access key and a bucket, both in set 0, for several requests at the same moment.
func TestFirstUseReachesTheHomeSetFromOneOwner(t *testing.T) {
	t.Parallel()
	const requestsPerNode = 8
	settings := newWideScenario()
	if *wideGroupCount != 0 {
		settings.topology = topology{nodeCount: 16 * *wideGroupCount, disksPerNode: 1, setSize: 16, parity: 4}
	}
	runWorkload(t, &settings, func(w *workload) {
		c, ctx := w.cluster, context.Background()
		name := c.findBucketName("first")
		key, err := c.getProcess(0).gateway.Keys.AddKey(ctx, accesskey.Grant{IsAdmin: true})
		c.requireNoError(errors.Join(err, c.getProcess(0).Buckets.Create(ctx, name)))
		var mutex sync.Mutex
		callers, scanCount := map[layout.NodeIndex]bool{}, 0
		c.setFilter(matchRequests(rpctest.Deliver, diskapi.Scan.ID, func(e rpctest.Envelope) bool {
			mutex.Lock()
			defer mutex.Unlock()
			callers[e.From] = true
			scanCount++
			return true
		}))
		var requests sync.WaitGroup
		for request := range requestsPerNode * len(c.machines) {
			gateway := c.getProcess(request % len(c.machines))
			requests.Go(func() {
				_, err := gateway.gateway.Credentials.LookupKey(ctx, key.ID)
				c.expectError(errors.Join(err, gateway.Buckets.WithBucket(ctx, name, func(bucket.Bucket) error { return nil })), nil)
			})
		}
		requests.Wait()
		c.setFilter(nil)
		mutex.Lock()
		defer mutex.Unlock()
		t.Logf("%d nodes sent %d scans to the home set", len(callers), scanCount)
		if len(callers) == 0 || len(callers) > 2 {
			t.Error("expected one caller for the access keys, and the same or one other for the bucket")
		}
	})
}

// A group's delegates are cut off from the home set. Then the first is cut off from its group, and then down.
func TestBucketLookupSurvivesItsDelegate(t *testing.T) {
	t.Parallel()
	runWorkload(t, new(newWideScenario()), func(w *workload) {
		c := w.cluster
		name, placement := c.findBucketName("lookup"), c.layout.GetPlacement()
		home, group := placement.Groups()[0].Nodes, placement.Groups()[1].Nodes
		delegate := layout.RankNodes(group, 0, len(group))[0]
		caller, gateway := c.getProcess(int(layout.RankNodes(group, 0, len(group))[3])), c.getProcess(c.scenario.nodeCount)
		for _, injectFault := range []func(){
			func() { c.network.Partition(layout.RankNodes(group, 0, 3), home) },
			func() { c.network.Partition([]layout.NodeIndex{delegate}, group) },
			func() { c.crash(c.machines[delegate]) },
		} {
			c.network.Heal()
			injectFault()
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			c.requireNoError(gateway.Buckets.Create(ctx, name))
			_, err := caller.Buckets.Get(ctx, name)
			c.requireNoError(errors.Join(err, gateway.Buckets.Delete(ctx, name)))
			_, err = caller.Buckets.Get(ctx, name)
			c.expectError(err, bucket.ErrNotFound)
			cancel()
		}
	})
}

// A gateway without disks is ready before it has learned the history of a new cluster, whose nodes refuse its calls until then.
func TestFirstRequestOfAGatewayFetchesTheHistory(t *testing.T) {
	t.Parallel()
	const tableExchangeMethod = 130
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, new(newWideScenario()), newTrace())
		gateway := c.machines[len(c.machines)-1]
		c.waitUntilReady(gateway)
		c.setFilter(matchRequests(rpctest.Drop, tableExchangeMethod, func(e rpctest.Envelope) bool { return e.From == gateway.index || e.To == gateway.index }))
		c.waitUntilReady(c.machines...)
		c.requireNoError(c.getProcess(0).Buckets.Create(t.Context(), mainBucket))
		c.setFilter(nil)
		running := gateway.process.Load()
		if history := running.Client.Layout.GetPlacement().Branches; len(history) > 0 {
			t.Fatalf("the gateway has the history %v before its first request, expected none", history)
		}
		c.requireNoError(running.Buckets.WithBucket(t.Context(), mainBucket, func(bucket.Bucket) error { return nil }))
	})
}
