package operations

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/s3/s3client"
)

// listWithFailover runs one pass. As an SDK behind a load balancer does, it asks the next node if no
// response arrives. Any error response fails the pass.
func listWithFailover(ctx context.Context, clients []*s3client.Client, nodeIndex int) (keys []string, err error) {
	request := s3client.ListRequest{Bucket: testBucket, MaxKeys: 7}
	for failureCount := 0; ; {
		page, err := clients[nodeIndex%len(clients)].ListObjects(ctx, request)
		if err != nil {
			if failureCount++; s3client.GetStatusCode(err) != 0 || failureCount == len(clients) {
				return nil, err
			}
			nodeIndex++
			continue
		}
		for _, entry := range page.Objects {
			keys = append(keys, string(entry.Key))
		}
		if !page.IsTruncated {
			return keys, nil
		}
		request.Advance(page)
		failureCount = 0
	}
}

func TestRollingRestartFailsNoPass(t *testing.T) {
	cluster, client := startSmallCluster(t)
	expected := putObjects(t, client, 100)
	var clients []*s3client.Client
	for index := range cluster.Info.Nodes {
		clients = append(clients, newRootClient(t, cluster.Info, index))
	}
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	var listers errgroup.Group
	for index := range clients {
		listers.Go(func() error {
			for !isFinished.Load() {
				if actual, err := listWithFailover(t.Context(), clients, index); err != nil || !slices.Equal(actual, expected) {
					return fmt.Errorf("lister %d: actual keys %q, error=%v", index, actual, err)
				}
			}
			return nil
		})
	}
	for index := range clients {
		cluster.StopNode(index, syscall.SIGTERM)
		requireNoError(t, cluster.StartNode(index))
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	isFinished.Store(true)
	requireNoError(t, listers.Wait())
}
