package listing_test

import (
	"fmt"
	"testing"

	"shardwalk/internal/listcache"
	"shardwalk/internal/s3client"
)

// A bucket that is listed while it is loaded has one block at first, and the change feed never has a gap.
func TestPatchedBlockDoesNotGrowWithTheBucket(t *testing.T) {
	runWithObjects(t, 4, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		for round := range 12 {
			reference.requireExactPass(s3client.ListRequest{MaxKeys: 1 + 10*round}, selectFirstNode)
			for index := range 60 {
				reference.put(fmt.Sprintf("log/%02d/%02d", round, index))
			}
		}
		core := cluster.nodes[0].core
		current, err := core.Buckets.Get(t.Context(), testBucket)
		requireNoError(t, err)
		epoch, err := core.Cache.TakeEpoch(t.Context(), current.ID)
		requireNoError(t, err)
		for key := range reference.objects {
			objects, err := core.Cache.Get(t.Context(), &listcache.Query{Bucket: current.ID, Start: key, End: "z", EntryCount: 1, Epoch: epoch, Access: listcache.AccessSticky})
			requireNoError(t, err)
			if count := objects.Block.Count(); count > 200 {
				t.Fatalf("the block of key %q has %d of the bucket's %d objects", key, count, len(reference.objects))
			}
		}
	})
}
