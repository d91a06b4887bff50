package blockclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shardwalk/internal/listing/blockapi"
)

// minStandbyDelay is the least wait for one of a group's two feeds. Above it, the wait is half the hedge delay, or 1.5 times the
// mean latency. Asking both at once doubles the polls of the disks (journal/decisions/listing/direct-barrier.md).
const minStandbyDelay = 2 * time.Millisecond

// feedPreference says how to ask the two feeds of a group. It affects only speed.
type feedPreference struct {
	// slowerEndpoint was last overtaken by the other, and is asked second. It is nil before that.
	slowerEndpoint *int
	// needsBoth is set while the feed that is asked first does not know all changes, as those of a busy block that the other serves.
	needsBoth bool
}

// updatePreference returns the preference for the group at groupIndex after update.
func (c *Client) updatePreference(groupIndex uint16, update func(*feedPreference)) feedPreference {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	preference := c.feedServers.preferences[groupIndex]
	update(&preference)
	c.feedServers.preferences[groupIndex] = preference
	return preference
}

// groupOutcome is the end of one call of raceChanges.
type groupOutcome struct {
	rank    int
	results []blockapi.ChangesResult
	err     error
}

// raceChanges returns the first known changes of each query from one or two endpoints. It asks the second if the first is slow, fails
// or does not know some changes. Either node may be the feed server of a query, so those are unknown only once both have answered.
func (c *Client) raceChanges(ctx context.Context, scope Scope, request *blockapi.ChangesRequest, endpointIndexes []int) (merged []blockapi.ChangesResult, err error) {
	preference, delay := c.updatePreference(request.GroupIndex, func(*feedPreference) {}), c.groupPolicy.GetDelay()/2
	if slower := preference.slowerEndpoint; slower != nil && *slower == endpointIndexes[0] {
		slices.Reverse(endpointIndexes)
	}
	if preference.needsBoth {
		delay = 0
	}
	outcomes, startTime, timer := make(chan groupOutcome, len(endpointIndexes)), time.Now(), time.NewTimer(delay)
	defer timer.Stop()
	merged = make([]blockapi.ChangesResult, len(request.Queries))
	for startedCount, endedCount := 0, 0; endedCount < len(endpointIndexes); {
		if rank := startedCount; rank < len(endpointIndexes) {
			startedCount++
			go func() { outcomes <- c.askFeed(ctx, scope, request, rank, endpointIndexes[rank]) }()
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-timer.C:
		case received := <-outcomes:
			endedCount, err = endedCount+1, cmp.Or(err, received.err)
			for index, result := range received.results {
				if isUnknown(merged[index]) {
					merged[index] = result
				}
			}
			if slices.ContainsFunc(merged, isUnknown) {
				continue
			}
			if c.groupPolicy.RecordLatency(time.Since(startTime)); received.rank > 0 && endedCount == 1 {
				c.updatePreference(request.GroupIndex, func(preference *feedPreference) {
					*preference = feedPreference{slowerEndpoint: new(endpointIndexes[0])}
				})
			}
			return merged, nil
		}
	}
	return merged, err
}

// askFeed outlasts ctx, because canceling the slower call would close its connection.
func (c *Client) askFeed(ctx context.Context, scope Scope, request *blockapi.ChangesRequest, rank, endpointIndex int) groupOutcome {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backgroundTimeout)
	defer cancel()
	results, err := c.sendChanges(ctx, scope, request, []int{endpointIndex})
	if rank == 0 {
		c.updatePreference(request.GroupIndex, func(preference *feedPreference) { preference.needsBoth = slices.ContainsFunc(results, isUnknown) })
	}
	return groupOutcome{rank, results, err}
}

func isUnknown(result blockapi.ChangesResult) bool { return len(result.SignedPosition) == 0 }
