package changefeed

import (
	"context"
	"slices"
)

// Watch is a client's position in the feeds of all groups, for one range of any size. Unlike a block's positions, it
// stays valid while the disks restart one by one, and its standbys stay close behind, because each call renews it.
type Watch struct {
	// Positions is nil for a watch that is not open yet.
	Positions []Position
	// Renewal was issued before a call that reported every change except those of Unstable. Once those are reported
	// too, the client knows all that a walk after Renewal would have read, so Renewal may replace the walk's positions.
	Renewal  []Position
	Unstable []string
}

// WatchResult is what changed since a Watch.
type WatchResult struct {
	Result
	// Next continues the watch.
	Next Watch
	// IsRepeated means that a standby answered, which may repeat changes of the last seconds.
	IsRepeated bool
}

// Watch returns the changes since watch in the range of query. A watch that is not open yet gets none, and then
// covers every write that a read which begins after the call can miss.
func (c *Client) Watch(ctx context.Context, query Query, watch Watch) (WatchResult, error) {
	query.IsWatch, query.Positions, query.Resolve = true, watch.Positions, watch.Unstable
	queryFeeds := c.queryWatchedFeeds
	if watch.Positions == nil {
		query.Positions, queryFeeds = make([]Position, len(c.layout.GetPlacement().Groups())), c.Revalidate
	}
	results, err := queryFeeds(ctx, []Query{query})
	if err != nil || !results[0].IsCovered {
		return WatchResult{}, err
	}
	result := WatchResult{Result: results[0], Next: watch}
	result.Next.Positions = result.Positions
	result.IsRepeated = watch.Positions != nil && !slices.EqualFunc(watch.Positions, result.Positions, func(a, b Position) bool { return a.FeedID == b.FeedID })
	if result.IsPartial {
		return result, nil
	}
	result.Next.Unstable = result.Unstable
	if !slices.ContainsFunc(watch.Unstable, func(name string) bool { _, found := slices.BinarySearch(result.Unstable, name); return found }) {
		result.Next.Positions, result.Next.Renewal = renewPositions(result.Positions, watch.Renewal), result.Renewal
	}
	return result, nil
}

// renewPositions returns positions as if their walk had begun after renewal.
func renewPositions(positions, renewal []Position) []Position {
	renewed := slices.Clone(positions)
	for group := range min(len(renewed), len(renewal)) {
		position, issued := &renewed[group], renewal[group]
		if issued.FeedID != position.FeedID {
			continue
		}
		position.WalkClock = max(position.WalkClock, issued.WalkClock)
		if issued.StandbyFeedID != 0 {
			*position = position.withStandby(issued.swapFeeds())
		}
	}
	return renewed
}

// opensWatch takes a query with one position.
func (q *Query) opensWatch() bool { return q.IsWatch && q.Positions[0].FeedID == 0 }
