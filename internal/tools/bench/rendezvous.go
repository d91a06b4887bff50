package bench

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

const (
	// rendezvousBucketSuffix names the bucket that has one object for each client machine and phase.
	rendezvousBucketSuffix = "-clients"
	rendezvousPollInterval = 200 * time.Millisecond
	// A client waits for the others for minRendezvousTimeout plus rendezvousTimeoutFactor times its own run.
	minRendezvousTimeout    = 3 * time.Minute
	rendezvousTimeoutFactor = 4
)

// runPhase is a point of a wave at which the client machines wait for each other.
type runPhase string

const (
	phasePrepared runPhase = "prepared"
	// Waiting in phaseFinished keeps the slowest pass under the full write rate.
	phaseFinished runPhase = "finished"
)

// waitForOtherClients returns when every client machine has reached phase. Each writes the run's name
// to an object of its own, which therefore has the same ETag for all that have come as far in this run.
func waitForOtherClients(ctx context.Context, target *Target, share ClientShare, phase runPhase, elapsed time.Duration) error {
	if share.RunName == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, minRendezvousTimeout+rendezvousTimeoutFactor*elapsed)
	defer cancel()
	bucket := target.Bucket + rendezvousBucketSuffix
	if err := ensureBucket(ctx, target, bucket); err != nil {
		return err
	}
	var etag string
	err := target.Retry(ctx, share.Index, func(ctx context.Context, client *s3client.Client) (err error) {
		etag, err = client.PutObject(ctx, bucket, fmt.Sprint(phase, "-", share.Index), []byte(share.RunName))
		return err
	})
	for finishedCount := 0; err == nil && finishedCount < share.Count; {
		timing.Sleep(ctx, rendezvousPollInterval)
		err = target.Retry(ctx, share.Index, func(ctx context.Context, client *s3client.Client) error {
			finishedCount = 0
			return client.VisitPages(ctx, s3client.ListRequest{Bucket: bucket, Prefix: string(phase)}, func(page *s3client.ListPage) error {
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
		return fmt.Errorf("wait until all %d clients of run %q have %s, through bucket %q: %w", share.Count, share.RunName, phase, bucket, err)
	}
	return nil
}
