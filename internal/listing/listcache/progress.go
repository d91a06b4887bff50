package listcache

import (
	"context"
	"time"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/system/timing"
)

const (
	// progressInterval is how long a node holds a fetch before it reports progress. It is below the caller's hedge delay.
	progressInterval = grid.OwnerDelay / 2
	// progressLifetime is how long a reply from the next level counts as progress. It covers a walk's wait for its
	// slowest group, for which another owner of the column would wait too.
	progressLifetime = 3 * time.Second
)

// serveFetch answers with fetchReply.IsPending while the block takes long and the node's role advances. A node that
// does not advance stays silent, so that the caller hedges.
func (o *owner) serveFetch(ctx context.Context, request *fetchRequest) (*fetchReply, error) {
	if !request.AcceptsPending {
		return o.readRequestedBlock(ctx, request)
	}
	progress, startTime := o.walker.GetProgress(), time.Now()
	if request.IsForIntermediary {
		progress = &o.fetcher.progress
	}
	pollCtx, cancel := timing.WithExtensibleTimeout(ctx, startTime, progressInterval, func() time.Duration {
		if progress.IsWithin(progressLifetime) {
			return 0
		}
		return time.Since(startTime) + hedge.CheckInterval
	})
	defer cancel()
	reply, err := o.readRequestedBlock(pollCtx, request)
	if err != nil && pollCtx.Err() != nil && ctx.Err() == nil {
		return &fetchReply{IsPending: true, Node: o.router.Self}, nil
	}
	return reply, err
}
