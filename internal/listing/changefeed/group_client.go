package changefeed

import (
	"context"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

// GroupCall selects the group at Index, which is less than Count.
type GroupCall struct {
	Index, Count int
	// IsRaced says that the caller can ask both the feed server and the standby. If this node is the standby of a query, it then answers from its own feed.
	IsRaced bool
}

// RevalidateGroup is Revalidate for the keys of one group. Its results advance only that group's position.
//
// A query is covered only if it has call.Count positions, and the feed that it names still serves the same sets. The covered
// results of all indexes therefore span all keys, even if the nodes that gave them had different placement tables.
// In a wide cluster none is covered, because a barrier must pass through the grid there (I21).
func (c *Client) RevalidateGroup(ctx context.Context, call GroupCall, queries []Query) ([]Result, error) {
	groupQueries := slices.Clone(queries)
	for index, query := range queries {
		if groupQueries[index].Positions = nil; len(query.Positions) != call.Count {
			continue
		}
		since := query.Positions[call.Index]
		groupQueries[index].Positions = []Position{since}
		groupQueries[index].IsDuplicate = call.IsRaced && since.StandbyFeedID != 0 && since.StandbyNode == c.router.Self
	}
	results, err := quorum.FollowMoves(ctx, c.layout, c.transport, func(placement *layout.Placement) ([]Result, error) {
		groups := placement.Groups()
		if len(groups) != call.Count || c.layout.IsWide() {
			return make([]Result, len(queries)), nil
		}
		return c.queryGroups(ctx, groups[call.Index:call.Index+1], groupQueries)
	})
	for index := range results {
		if result := &results[index]; result.IsCovered {
			result.Positions = slices.Replace(slices.Clone(queries[index].Positions), call.Index, call.Index+1, result.Positions[0])
		}
	}
	return results, err
}

// ListFeedServers returns, for each group, the node that would be asked first about positions, and then their standby if
// they have one. positions may be empty. It returns nil in a wide cluster.
func (c *Client) ListFeedServers(positions []Position) (nodes [][]layout.NodeIndex) {
	if c.layout.IsWide() {
		return nil
	}
	groups := c.layout.GetPlacement().Groups()
	for index := range groups {
		var since Position
		if len(positions) == len(groups) {
			since = positions[index]
		}
		ordered, count := c.orderFeedServers(&groups[index], since), 1
		if since.StandbyFeedID != 0 && slices.Index(ordered, since.StandbyNode) == 1 {
			count++
		}
		nodes = append(nodes, ordered[:count])
	}
	return nodes
}
