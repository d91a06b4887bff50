package bench

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/s3/s3client"
)

const (
	// rendezvousBucketSuffix names the bucket that has one object for each client machine.
	rendezvousBucketSuffix = "-clients"
	rendezvousPollInterval = 500 * time.Millisecond
	// A client waits for the others for minRendezvousTimeout plus rendezvousTimeoutFactor times its own run.
	minRendezvousTimeout    = 2 * time.Minute
	rendezvousTimeoutFactor = 4
)

// waitForOtherClients returns when the listers of every client machine have finished, so that the
// slowest pass still runs under the full write rate. Each client writes the run's start time to an
// object of its own, which therefore has the same ETag for all that have finished this run.
func waitForOtherClients(ctx context.Context, target *Target, share ClientShare) error {
	if share.getCount() == 1 || share.StartAt.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, minRendezvousTimeout+rendezvousTimeoutFactor*time.Since(share.StartAt))
	defer cancel()
	bucket := target.Bucket + rendezvousBucketSuffix
	if err := ensureBucket(ctx, target, bucket); err != nil {
		return err
	}
	var etag string
	err := target.Retry(ctx, share.Index, func(ctx context.Context, client *s3client.Client) (err error) {
		etag, err = client.PutObject(ctx, bucket, fmt.Sprint("finished-", share.Index), fmt.Append(nil, share.StartAt.UnixNano()))
		return err
	})
	for finishedCount := 0; err == nil && finishedCount < share.Count; {
		sleepUntil(ctx, time.Now().Add(rendezvousPollInterval))
		err = target.Retry(ctx, share.Index, func(ctx context.Context, client *s3client.Client) error {
			finishedCount = 0
			return client.VisitPages(ctx, s3client.ListRequest{Bucket: bucket}, func(page *s3client.ListPage) error {
				for _, entry := range page.Objects {
					if string(entry.ETag) == etag {
						finishedCount++
					}
				}
				return nil
			})
		})
	}
	if err != nil {
		return fmt.Errorf("wait for all %d clients to finish, through bucket %q: %w", share.Count, bucket, err)
	}
	return nil
}
