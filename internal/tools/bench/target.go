// Package bench measures an S3 store from outside. Its main workload is the
// listing wave: many listers page through one bucket while writers change it.
//
// Every answer that is timed is also checked. A run is valid only if each pass
// returned exactly the expected keys in order (G2, G3), reflected every write
// acknowledged before it began (G4) and had none of its tokens refused (G5).
package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/timing"
)

// adminConcurrency bounds requests that go to every node.
const adminConcurrency = 32

// Target is the store under test.
type Target struct {
	*s3client.EndpointGroup
	Bucket string
	// MetricsURLs are optional Prometheus endpoints of the servers.
	MetricsURLs []string
	// Progress receives one line of text every few seconds.
	Progress io.Writer
}

// NewTarget returns a target with one client for each endpoint and no progress output.
func NewTarget(clients []*s3client.Client, bucket string) *Target {
	return &Target{EndpointGroup: s3client.NewEndpointGroup(clients), Bucket: bucket, Progress: io.Discard}
}

// withClients returns the target with other clients for the same endpoints, or t if clients is nil.
func (t *Target) withClients(clients []*s3client.Client) *Target {
	if clients == nil {
		return t
	}
	other := *t
	other.EndpointGroup = t.WithClients(clients)
	return &other
}

// DropCaches empties the listing cache of every node. It needs a Shardwalk target.
func (t *Target) DropCaches(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(adminConcurrency)
	for index := range t.Clients {
		group.Go(func() error {
			return t.postAdmin(ctx, index, func(ctx context.Context, client *admin.Client) error { return client.DropListingCache(ctx) })
		})
	}
	return group.Wait()
}

func (t *Target) postAdmin(ctx context.Context, endpointIndex int, send func(context.Context, *admin.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, t.AttemptTimeout)
	defer cancel()
	if err := send(ctx, &admin.Client{S3: t.Clients[endpointIndex]}); err != nil {
		return fmt.Errorf("admin request to %s: %w", t.Clients[endpointIndex].Endpoint(), err)
	}
	return nil
}

// ClientShare is one client machine's part of a workload that several run together.
// The zero value is the whole workload.
type ClientShare struct {
	Index, Count int
	// StartAt, if set, is when all clients begin the measured phase.
	StartAt time.Time
	// RunName, if set, makes the clients of a wave start and stop together. No earlier run may have had it.
	RunName string
}

func (s ClientShare) getCount() int {
	return max(s.Count, 1)
}

func (s ClientShare) ownsItem(itemIndex int) bool {
	return itemIndex%s.getCount() == s.Index
}

func (s ClientShare) waitForStart(ctx context.Context) error {
	if s.StartAt.IsZero() {
		return nil
	}
	if lateness := time.Since(s.StartAt); lateness > 0 {
		return fmt.Errorf("preparation ended %s after the start time %s; choose a later --start-at", lateness.Round(time.Millisecond), s.StartAt.Format(time.RFC3339))
	}
	timing.Sleep(ctx, time.Until(s.StartAt))
	return ctx.Err()
}
