package changefeed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

// watchFailoverDelay is how long a watch waits for its feed before it also asks the standby. It is far above a
// block's hedge delay, because the standby repeats all changes since the last renewal, which adds to an overload.
const watchFailoverDelay = pollTimeout

// queryWatchedFeeds is Revalidate for the query of an open watch. A block accepts the first reply of any node, since
// "not covered" costs it one walk. That reply would end a watch, so only the feeds in its positions may give it
// (journal/decisions/tools/watch-failover.md).
func (c *Client) queryWatchedFeeds(ctx context.Context, queries []Query) ([]Result, error) {
	return quorum.FollowMoves(ctx, c.layout, c.transport, func(placement *layout.Placement) ([]Result, error) {
		calls := planCalls(placement.Groups(), queries)
		replies := make([]*changesReply, len(calls))
		tasks, tasksCtx := errgroup.WithContext(ctx)
		for index, call := range calls {
			tasks.Go(func() (err error) {
				replies[index], err = c.callWatchedFeed(tasksCtx, call)
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return nil, newUnavailableError(err)
		}
		return mergeReplies(calls, replies, len(queries), len(placement.Groups())), nil
	})
}

// callWatchedFeed returns the first reply that covers the only query of call. Without one, it fails unless both feeds have answered.
func (c *Client) callWatchedFeed(ctx context.Context, call *feedServerCall) (*changesReply, error) {
	since := call.request.Queries[0].Positions[0]
	nodes := []layout.NodeIndex{since.Node}
	if since.StandbyFeedID != 0 {
		nodes = append(nodes, since.StandbyNode)
	}
	nodes = slices.DeleteFunc(nodes, func(node layout.NodeIndex) bool { return !slices.Contains(call.group.Nodes, node) })
	type outcome struct {
		reply *changesReply
		err   error
	}
	outcomes := make(chan outcome, len(nodes))
	var firstErr error
	for startedCount, endedCount := 0, 0; endedCount < len(nodes); {
		if startedCount < len(nodes) {
			ChangesMethod.Start(c.transport, nodes[startedCount], &call.request, func(reply *changesReply, err error) { outcomes <- outcome{reply, err} })
			startedCount++
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(watchFailoverDelay):
		case ended := <-outcomes:
			if ended.err == nil && ended.reply.Results[0].IsCovered {
				return ended.reply, nil
			}
			firstErr, endedCount = cmp.Or(firstErr, ended.err), endedCount+1
		}
	}
	return &changesReply{Results: make([]Result, 1)}, firstErr
}
