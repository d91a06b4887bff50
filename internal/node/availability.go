package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/walk"
)

const (
	// availabilityLifetime is how long a result is reused. It bounds the load that unsigned requests can cause.
	availabilityLifetime = 500 * time.Millisecond
	availabilityTimeout  = 3 * time.Second
)

// availabilityCache holds the result of the last check.
type availabilityCache struct {
	mutex     sync.Mutex // guards the fields below, and is held during a check
	checkedAt time.Time
	err       error
}

// CheckAvailable implements admin.Node. Its error is shown without credentials, so it names no node or path.
func (s *server) CheckAvailable() error {
	if err := cmp.Or(s.CheckRunning(), s.core.LineageTransport.CheckOpen(), s.core.Tables.CheckCreated()); err != nil {
		return err
	}
	cache := &s.availability
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.checkedAt) >= availabilityLifetime {
		cache.err = s.core.checkQuorums()
		cache.checkedAt = time.Now()
	}
	return s.core.addOutageCause(cache.err)
}

// checkQuorums reads from every set as a request would. It reads the bucket id 0, which no bucket has.
func (c *Core) checkQuorums() error {
	ctx, cancel := context.WithTimeout(c.lifetime, availabilityTimeout)
	defer cancel()
	if c.Client.Layout.IsWide() {
		// A walk calls one node of each group. Reads would keep a connection open between every two nodes.
		if _, err := c.Walker.WalkObjects(ctx, walk.Range{End: record.Successor("")}, 1); err != nil {
			return errors.New("a set has no quorum")
		}
		return nil
	}
	reads, ctx := errgroup.WithContext(ctx)
	key := record.NewKey(record.SpaceMarker, 0, "")
	for _, set := range c.Client.Layout.GetPlacement().Sets {
		reads.Go(func() error {
			if _, err := c.Walker.ScanSet(ctx, set.ID, key, record.Successor(key), 1); err != nil {
				return fmt.Errorf("this node reaches no quorum of set %d", set.ID)
			}
			return nil
		})
	}
	return reads.Wait()
}
