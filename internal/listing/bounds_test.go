package listing_test

import (
	"fmt"
	"net/http"
	"testing"

	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/s3/s3client"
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
			objects, err := core.Cache.Get(t.Context(), &listcache.Query{
				Range: walk.Range{Bucket: current.ID, Start: key, End: "z"}, EntryCount: 1, Epoch: epoch, PassProgress: listcache.PassProgress{IsSticky: true},
			})
			requireNoError(t, err)
			if count := objects.Block.Count(); count > 200 {
				t.Fatalf("the block of key %q has %d of the bucket's %d objects", key, count, len(reference.objects))
			}
		}
	})
}

// Keys are UTF-8, but clients send bytes such as 0xff to skip past a prefix.
func TestParametersThatAreNotUTF8(t *testing.T) {
	runWithObjects(t, 60, func(t *testing.T, cluster *testCluster, reference *referenceBucket) {
		for _, key := range []string{"é", "é/a", "éa", "d1/\U0010ffff", "\U0010ffff"} {
			reference.put(key)
		}
		values := []string{"", "\xff", "\xff\xff", "d1/\xff", "d1\xff/", "\xc3", "\x00"}
		for _, prefix := range values {
			for index, after := range values {
				for _, delimiter := range []string{"", "/"} {
					request := s3client.ListRequest{Prefix: prefix, StartAfter: after, Delimiter: delimiter, MaxKeys: 7, V1: index%2 == 0, EncodeURL: true}
					reference.requireExactPass(request, selectFirstNode)
				}
			}
		}
		if _, err := cluster.newPass(s3client.ListRequest{Delimiter: "\xc3"}).readPage(0); s3client.GetStatusCode(err) != http.StatusBadRequest {
			t.Fatalf("expected 400 for a delimiter that is not UTF-8, actual %v", err)
		}
	})
}
