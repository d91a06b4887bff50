package listing_test

import (
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/s3/s3client"
)

// Node 0 has the block and the bucket's record in memory, and takes no part in the deletion.
func TestGrantOfARecreatedBucketIsRefused(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		ctx, scope, writer := t.Context(), blockclient.Scope{BucketName: "other"}, f.cluster.nodes[1].client
		requireNoError(t, writer.CreateBucket(ctx, scope.BucketName))
		client := blockclient.New(s3client.NewEndpointGroup(f.frontend.newClients(adminKey)[:1]))
		grant, err := client.TakeEpoch(ctx, scope)
		requireNoError(t, err)
		_, err = client.FetchBlock(ctx, scope, grant, wholeRange)
		requireNoError(t, err)
		requireNoError(t, writer.DeleteBucket(ctx, scope.BucketName))
		requireNoError(t, writer.CreateBucket(ctx, scope.BucketName))
		time.Sleep(time.Second)
		_, err = client.FetchBlock(ctx, scope, grant, wholeRange)
		requireStatus(t, "block of the deleted bucket", http.StatusBadRequest, err)
	})
}
