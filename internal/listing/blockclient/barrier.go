package blockclient

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/listing/blockapi"
)

var errGroupsChanged = errors.New("the cluster has other groups than the call expected")

// Positions are the signed positions of a held block. Each is valid for all groups. If there are several, each is the most
// recent one for the group with its index.
type Positions [][]byte

// GetMemorySize returns the bytes of all positions.
func (p Positions) GetMemorySize() (size int) {
	for _, position := range p {
		size += len(position)
	}
	return size
}

// BlockQuery is a blockapi.ChangesQuery with at least one signed position.
type BlockQuery struct {
	Start, End string
	Positions  Positions
	Resolve    []string
}

// BlockChanges is a blockapi.ChangesResult for all groups. Positions is empty if the changes are not known.
type BlockChanges struct {
	Positions Positions
	Changes   []blockapi.Change
	Unstable  []string
}

// FetchBlockChanges is FetchChanges by the shortest route. If the client knows the endpoints of all feed servers, it asks each about
// its own group, which saves the round trip from another node to them. Any node gives the same answers, so the route affects only speed.
func (c *Client) FetchBlockChanges(ctx context.Context, scope Scope, bucketID uint64, queries []BlockQuery) ([]BlockChanges, error) {
	if endpointIndexes := c.locateFeedServers(); endpointIndexes != nil {
		if results, err := c.fetchGroupChanges(ctx, scope, bucketID, queries, endpointIndexes); !errors.Is(err, errGroupsChanged) {
			return results, err
		}
	}
	results, err := c.FetchChanges(ctx, scope, newChangesRequest(bucketID, queries, 0, 0))
	if err != nil {
		return nil, err
	}
	return mergeGroupResults(len(queries), [][]blockapi.ChangesResult{results}), nil
}

func newChangesRequest(bucketID uint64, queries []BlockQuery, groupIndex, groupCount int) *blockapi.ChangesRequest {
	request := &blockapi.ChangesRequest{Bucket: bucketID, GroupIndex: uint16(groupIndex), GroupCount: uint16(groupCount), Queries: make([]blockapi.ChangesQuery, len(queries))}
	for index, query := range queries {
		request.Queries[index] = blockapi.ChangesQuery{
			Start: query.Start, End: query.End, SignedPosition: query.Positions[min(groupIndex, len(query.Positions)-1)], Resolve: query.Resolve,
		}
	}
	return request
}

// fetchGroupChanges takes a result of locateFeedServers.
func (c *Client) fetchGroupChanges(ctx context.Context, scope Scope, bucketID uint64, queries []BlockQuery, endpointIndexes [][]int) ([]BlockChanges, error) {
	groupResults := make([][]blockapi.ChangesResult, len(endpointIndexes))
	calls, ctx := errgroup.WithContext(ctx)
	for groupIndex, indexes := range endpointIndexes {
		request := newChangesRequest(bucketID, queries, groupIndex, len(endpointIndexes))
		request.IsRaced = len(indexes) > 1
		calls.Go(func() (err error) {
			groupResults[groupIndex], err = c.raceChanges(ctx, scope, request, indexes)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	c.directBarrierCount.Add(1)
	return mergeGroupResults(len(queries), groupResults), nil
}

// mergeGroupResults knows the changes of a query only if every group does. No name is in two groups.
func mergeGroupResults(queryCount int, groupResults [][]blockapi.ChangesResult) []BlockChanges {
	merged := make([]BlockChanges, queryCount)
	for index := range merged {
		whole := &merged[index]
		for _, results := range groupResults {
			part := &results[index]
			if isUnknown(*part) {
				*whole = BlockChanges{}
				break
			}
			whole.Positions = append(whole.Positions, part.SignedPosition)
			whole.Changes, whole.Unstable = append(whole.Changes, part.Changes...), append(whole.Unstable, part.Unstable...)
		}
		slices.SortFunc(whole.Changes, func(a, b blockapi.Change) int { return cmp.Compare(a.Name, b.Name) })
		slices.Sort(whole.Unstable)
	}
	return merged
}
