package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/coalesce"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/record"
	"shardwalk/internal/listing/block"
	"shardwalk/internal/replication/quorum"
)

const (
	// maxReportAge is the age of a report of quorum beyond which no cached page is served (I3).
	maxReportAge = 2 * time.Second
	// refreshAge is the age at which a report in use is renewed in the background.
	refreshAge = 750 * time.Millisecond
	// minHolderDelay is the least wait for a holder before its standby is asked.
	minHolderDelay = 150 * time.Millisecond
)

// ErrNotCovered means that the changes since a position are not known. The caller walks the range again.
var ErrNotCovered = errors.New("change feed does not cover the position")

// Client queries the holders of all groups. It sends nothing unless it is called.
type Client struct {
	lifetime  context.Context
	layout    *layout.Layout
	transport rpc.Transport
	policy    *hedge.Policy
	refreshes coalesce.Flights[struct{}, *report]
	latest    atomic.Pointer[report]
}

// report says that every set had a quorum at or after time.
type report struct {
	time      time.Time
	positions []Position
}

// NewClient returns a client whose background work ends with lifetime.
func NewClient(lifetime context.Context, cluster *layout.Layout, transport rpc.Transport) *Client {
	return &Client{lifetime: lifetime, layout: cluster, transport: transport, policy: &hedge.Policy{Transport: transport, MinDelay: minHolderDelay}}
}

// CheckQuorum fails unless every set had a quorum within the last maxReportAge. It returns a position for
// each group, from which a walk that begins afterwards can be revalidated. The caller must not modify them.
func (c *Client) CheckQuorum(ctx context.Context) ([]Position, error) {
	for current := c.latest.Load(); ; {
		if current != nil {
			if age := time.Since(current.time); age < maxReportAge {
				if age > refreshAge {
					c.refreshes.Start(struct{}{}, c.fetchReport)
				}
				return current.positions, nil
			}
		}
		var err error
		if current, err = c.refreshes.Do(ctx, struct{}{}, c.fetchReport); err != nil {
			return nil, err
		}
	}
}

func (c *Client) fetchReport() (*report, error) {
	fetched := &report{time: time.Now().Add(-maxReportReuse)}
	replies, err := c.syncGroups(c.lifetime, syncRequest{}, nil)
	if err != nil {
		c.latest.Store(nil)
		return nil, err
	}
	for _, reply := range replies {
		fetched.positions = append(fetched.positions, reply.Position)
	}
	c.latest.Store(fetched)
	return fetched, nil
}

// Revalidation is what changed in a range.
type Revalidation struct {
	// Changes are ascending and distinct.
	Changes []block.Change
	// Positions replace the old ones for a block that Changes are applied to in full.
	Positions   []Position
	BucketFence uint64
}

// Revalidate returns the changes of the names in [start, end) since positions, as of a time after the call began.
func (c *Client) Revalidate(ctx context.Context, bucket record.BucketID, start, end string, positions []Position) (Revalidation, error) {
	if len(positions) != len(c.layout.GetPlacement().Groups()) {
		return Revalidation{}, ErrNotCovered
	}
	replies, err := c.syncGroups(ctx, syncRequest{Bucket: bucket, Start: start, End: end}, positions)
	if err != nil {
		return Revalidation{}, err
	}
	result := Revalidation{Positions: make([]Position, len(replies))}
	for group, reply := range replies {
		result.Positions[group], result.BucketFence = reply.Position, max(result.BucketFence, reply.BucketFence)
		for _, changed := range reply.Changes {
			result.Changes = append(result.Changes, block.Change(changed))
		}
	}
	slices.SortFunc(result.Changes, func(a, b block.Change) int { return cmp.Compare(a.Name, b.Name) })
	return result, nil
}

// syncGroups sends request to a holder in each group: first the one that issued the group's position, if any, then its standby.
// It fails with ErrNotCovered as soon as one holder does not cover its position.
func (c *Client) syncGroups(ctx context.Context, request syncRequest, positions []Position) ([]*syncReply, error) {
	replies := make([]*syncReply, len(c.layout.GetPlacement().Groups()))
	tasks, ctx := errgroup.WithContext(ctx)
	for index := range replies {
		holders := selectHolders(c.layout, c.transport, layout.GroupIndex(index))
		groupRequest := request
		if positions != nil {
			groupRequest.Since = positions[index]
			if groupRequest.Since.StandbyFeedID != 0 {
				c.moveToFront(holders, groupRequest.Since.StandbyNode)
			}
			c.moveToFront(holders, groupRequest.Since.Node)
		}
		tasks.Go(func() (err error) {
			if replies[index], err = hedge.Call(ctx, c.policy, syncMethod, holders, &groupRequest); err != nil {
				return fmt.Errorf("%w: group %d did not report one: %w", quorum.ErrNoQuorum, index, err)
			}
			if positions != nil && !replies[index].IsCovered {
				return ErrNotCovered
			}
			return nil
		})
	}
	return replies, tasks.Wait()
}

func selectHolders(cluster *layout.Layout, transport rpc.Transport, group layout.GroupIndex) []layout.NodeIndex {
	return hedge.SelectNodes(transport, cluster.GetPlacement().Groups()[group].Nodes, uint64(group), cluster.Parity()+1)
}

// moveToFront does nothing if node is suspect or not among holders.
func (c *Client) moveToFront(holders []layout.NodeIndex, node layout.NodeIndex) {
	if rank := slices.Index(holders, node); rank > 0 && !c.transport.IsSuspect(node) {
		copy(holders[1:], holders[:rank])
		holders[0] = node
	}
}
