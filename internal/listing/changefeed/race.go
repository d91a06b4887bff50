package changefeed

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

// RevalidateRacing is Revalidate that asks each feed server and its standby at once, and takes the first complete reply of each
// pair. Either answers after a round of its own, so the result is as fresh. In a wide cluster it is Revalidate.
func (c *Client) RevalidateRacing(ctx context.Context, queries []Query) ([]Result, error) {
	if c.layout.IsWide() {
		return c.Revalidate(ctx, queries)
	}
	return quorum.FollowMoves(ctx, c.layout, c.transport, func(placement *layout.Placement) ([]Result, error) {
		calls := planCalls(placement.Groups(), queries)
		replies := make([]*changesReply, len(calls))
		races, ctx := errgroup.WithContext(ctx)
		for index, call := range calls {
			races.Go(func() (err error) {
				replies[index], err = c.raceFeedServers(ctx, call)
				return err
			})
		}
		if err := races.Wait(); err != nil {
			return nil, newUnavailableError(err)
		}
		return mergeReplies(calls, replies, len(queries), len(placement.Groups())), nil
	})
}

// raceFeedServers waits only for the hedged call. The standby's result is used if it is earlier and covers every query.
func (c *Client) raceFeedServers(ctx context.Context, call *feedServerCall) (*changesReply, error) {
	since := call.request.Queries[0].Positions[0]
	nodes := c.orderFeedServers(call.group, since)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var standbyReply atomic.Pointer[changesReply]
	if isStandbySecond(nodes, since) {
		duplicate := &changesRequest{GroupID: call.request.GroupID, Queries: slices.Clone(call.request.Queries)}
		for index := range duplicate.Queries {
			duplicate.Queries[index].IsDuplicate = true
		}
		ChangesMethod.Start(c.transport, since.StandbyNode, duplicate, func(reply *changesReply, err error) {
			if err == nil && !slices.ContainsFunc(reply.Results, func(result Result) bool { return !result.IsCovered }) {
				standbyReply.Store(reply)
				cancel()
			}
		})
	}
	reply, err := hedge.Call(ctx, c.feedServerPolicy, ChangesMethod, nodes, &call.request)
	if earlier := standbyReply.Load(); err != nil && earlier != nil {
		return earlier, nil
	}
	return reply, err
}

// isStandbySecond reports whether since has a standby that follows the first of nodes, which are a result of orderFeedServers.
func isStandbySecond(nodes []layout.NodeIndex, since Position) bool {
	return since.StandbyFeedID != 0 && slices.Index(nodes, since.StandbyNode) == 1
}
