package listing_test

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/config"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/bucket"
	"shardwalk/internal/store/heal"
)

// createBucketOutsideHomeSet creates the bucket again until its record and its marker are in different sets.
func (c *testCluster) createBucketOutsideHomeSet() bucket.Bucket {
	for first := c.nodes[0]; ; {
		current, err := first.core.Buckets.Get(c.t.Context(), testBucket)
		requireNoError(c.t, err)
		if record.LocateHomeSet(c.layout, current.ID) != c.layout.LocateSet(0, testBucket) {
			return current
		}
		requireNoError(c.t, first.client.DeleteBucket(c.t.Context(), testBucket))
		requireNoError(c.t, first.client.CreateBucket(c.t.Context(), testBucket))
	}
}

// The epochs of cached blocks outlive the set that issued them, and a clock that was ahead has raised them.
func TestPassAfterRecoveryOfHomeSetIsFresh(t *testing.T) {
	runWithObjects(t, 0, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		current := cluster.createBucketOutsideHomeSet()
		reference.putNumbered(60)
		set := record.LocateHomeSet(cluster.layout, current.ID)
		lostGroup := cluster.layout.GetPlacement().GetGroup(set)
		gatewayIndex := int(cluster.layout.GetPlacement().Groups()[1-lostGroup].Nodes[0])
		gateway, selectGateway := cluster.nodes[gatewayIndex].core, func() int { return gatewayIndex }
		aheadClient := quorum.NewClient(cluster.layout, gateway.Client.Transport, func() time.Time { return time.Now().AddDate(100, 0, 0) })
		_, err := aheadClient.WriteRecord(t.Context(), quorum.Target{Set: set, Key: record.NewKey(record.SpaceMarker, current.ID, "")}, record.KindTombstone, nil)
		requireNoError(t, err)
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 5}, selectGateway)

		lostNodes := cluster.layout.GetPlacement().Groups()[lostGroup].Nodes
		for _, node := range lostNodes {
			cluster.stopNode(int(node))
		}
		for _, node := range lostNodes {
			cluster.nodes[node].fileSystem = vfs.NewMem()
			requireNoError(t, cluster.nodes[node].fileSystem.MkdirAll("/disk", 0o700))
			cluster.startNode(int(node))
		}
		time.Sleep(10 * time.Second)
		_, err = gateway.Heal.RecoverSet(t.Context(), set, heal.RecoverOptions{})
		requireNoError(t, err)
		time.Sleep(10 * time.Second)
		maps.DeleteFunc(reference.objects, func(key string, _ listedEntry) bool {
			return record.LocateObject(cluster.layout, current.ID, key) == set
		})
		reference.put("d5/new")
		reference.requireExactPass(s3client.ListRequest{MaxKeys: 5}, selectGateway)
	})
}

// A bucket has no samples once its home set has lost all keys, so it is one span of many blocks.
func TestWorkOfAPassWithoutSamplesIsLinear(t *testing.T) {
	t.Parallel()
	const keyCount, pageSize = 1000, 10
	synctest.Test(t, func(t *testing.T) {
		// Gateways with so little memory keep no copies of blocks.
		cluster := newTestCluster(t, func(settings *config.ListingSettings) { settings.MemoryCacheBytes = 16 * config.KiB })
		current, reference := cluster.createBucketOutsideHomeSet(), cluster.newReference()
		for number := 0; len(reference.objects) < keyCount; number++ {
			if key := fmt.Sprintf("%05d", number); record.LocateObject(cluster.layout, current.ID, key) != record.LocateHomeSet(cluster.layout, current.ID) {
				reference.put(key)
			}
		}
		pageCount := 0
		countFetchesAfterPass := func() int {
			reference.requireExactPass(s3client.ListRequest{MaxKeys: pageSize}, func() int {
				pageCount++
				return pageCount % len(cluster.nodes)
			})
			return cluster.sumMetric("shardwalk_list_slice_fetches_total") + cluster.sumMetric("shardwalk_list_block_fetches_total")
		}
		firstCount := countFetchesAfterPass()
		if actual, limit := countFetchesAfterPass()-firstCount, 2*keyCount/pageSize; actual > limit {
			t.Errorf("expected at most %d fetches in the second pass, actual %d", limit, actual)
		}
	})
}
