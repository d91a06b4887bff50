package blockclient

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/token"
)

// Scope is the part of a bucket for which a call is authorized.
type Scope struct{ BucketName, Prefix string }

// Range is the expected extent [Start, End) of a block, and the nodes that are expected to hold it.
type Range struct {
	Start, End string
	Owners     []uint16
}

// FetchDescription returns the cluster's settings. It needs no permission and no quorum of the objects' sets.
func (c *Client) FetchDescription(ctx context.Context) (*blockapi.Description, error) {
	reply := new(blockapi.Description)
	_, err := c.send(ctx, &call{operation: blockapi.OperationDescribe, policy: &c.controlPolicy}, reply)
	return reply, err
}

// FetchReport returns a report on the bucket. At most one node receives header, which may be nil.
func (c *Client) FetchReport(ctx context.Context, bucketName string, header http.Header) (*blockapi.Report, error) {
	reply := new(blockapi.Report)
	_, err := c.send(ctx, &call{
		Scope: Scope{BucketName: bucketName}, operation: blockapi.OperationReport, header: header, policy: &c.controlPolicy,
		request: &blockapi.ReportRequest{ForwardsVersions: true},
	}, reply)
	return reply, err
}

// ConfirmQuorum fails unless every set has a quorum after the call began.
func (c *Client) ConfirmQuorum(ctx context.Context, bucketName string) error {
	sent := &call{Scope: Scope{BucketName: bucketName}, operation: blockapi.OperationReport, request: &blockapi.ReportRequest{IsFresh: true}, policy: &c.controlPolicy}
	_, err := c.send(ctx, sent, new(blockapi.Report))
	return err
}

// TakeEpoch returns the grant of an epoch that was written after the call began.
func (c *Client) TakeEpoch(ctx context.Context, scope Scope) (token.Grant, error) {
	var reply blockapi.Grant
	_, err := c.send(ctx, &call{Scope: scope, operation: blockapi.OperationGrant, policy: &c.controlPolicy}, &reply)
	return reply.Decode(), err
}

// FetchGrant returns the grant under which a valid token of listing was signed.
func (c *Client) FetchGrant(ctx context.Context, listing token.Listing, text string) (token.Grant, error) {
	var reply blockapi.Grant
	_, err := c.send(ctx, &call{
		Scope: Scope{listing.BucketName, listing.Prefix}, operation: blockapi.OperationGrant, policy: &c.controlPolicy,
		request: &blockapi.GrantRequest{Token: text, Delimiter: listing.Delimiter},
	}, &reply)
	return reply.Decode(), err
}

// FetchRanges returns consecutive ranges under the scope's prefix, of which the first contains start. They may end before or after end.
func (c *Client) FetchRanges(ctx context.Context, scope Scope, grant token.Grant, start, end string) ([]Range, error) {
	var reply blockapi.RangesReply
	request := &blockapi.RangeRequest{Grant: blockapi.EncodeGrant(grant), Start: start, End: end}
	if _, err := c.send(ctx, &call{Scope: scope, operation: blockapi.OperationRanges, request: request, policy: &c.controlPolicy}, &reply); err != nil {
		return nil, err
	}
	if len(reply.Ranges) == 0 || reply.Start > start || reply.Ranges[0].End <= start {
		return nil, newMalformedReply("the first range does not contain %q", start)
	}
	ranges, position := make([]Range, len(reply.Ranges)), reply.Start
	for index, next := range reply.Ranges {
		if next.End <= position {
			return nil, newMalformedReply("the range [%q, %q) is empty", position, next.End)
		}
		ranges[index], position = Range{position, next.End, next.Owners}, next.End
	}
	return ranges, nil
}

// FetchBlock returns the objects from the start of blockRange on, as of the epoch of grant or later.
func (c *Client) FetchBlock(ctx context.Context, scope Scope, grant token.Grant, blockRange Range) (*blockapi.BlockReply, error) {
	reply := new(blockapi.BlockReply)
	endpointIndex, err := c.send(ctx, c.newRangeCall(blockapi.OperationBlock, scope, grant, blockRange, 0), reply)
	if err != nil {
		return nil, err
	}
	if reply.BlockEpoch < grant.Epoch {
		return nil, newMalformedReply("a block has the epoch %d, expected at least %d", reply.BlockEpoch, grant.Epoch)
	}
	c.recordNode(reply.Node, endpointIndex)
	return reply, blockRange.checkReplyEnd(reply.End)
}

func (c *Client) fetchSums(ctx context.Context, scope Scope, grant token.Grant, blockRange Range, depth uint32) (*blockapi.SumReply, error) {
	reply := new(blockapi.SumReply)
	endpointIndex, err := c.send(ctx, c.newRangeCall(blockapi.OperationSum, scope, grant, blockRange, depth), reply)
	if err != nil {
		return nil, err
	}
	c.recordNode(reply.Node, endpointIndex)
	return reply, blockRange.checkReplyEnd(reply.End)
}

func (c *Client) newRangeCall(operation blockapi.Operation, scope Scope, grant token.Grant, blockRange Range, depth uint32) *call {
	return &call{
		Scope: scope, operation: operation, policy: &c.blockPolicy, preferred: c.selectEndpoints(blockRange.Owners),
		request: &blockapi.RangeRequest{Grant: blockapi.EncodeGrant(grant), Start: blockRange.Start, End: blockRange.End, Depth: depth},
	}
}

func (r Range) checkReplyEnd(end string) error {
	if end <= r.Start || end > r.End {
		return newMalformedReply("the reply for the range [%q, %q) ends at %q", r.Start, r.End, end)
	}
	return nil
}

// FetchChanges returns one result for each query, as of a time after the call began.
func (c *Client) FetchChanges(ctx context.Context, scope Scope, request *blockapi.ChangesRequest) ([]blockapi.ChangesResult, error) {
	return c.sendChanges(ctx, scope, request, nil)
}

// sendChanges is FetchChanges that first tries the endpoints at the preferred indexes.
func (c *Client) sendChanges(ctx context.Context, scope Scope, request *blockapi.ChangesRequest, preferred []int) ([]blockapi.ChangesResult, error) {
	var reply blockapi.ChangesReply
	endpointIndex, err := c.send(ctx, &call{Scope: scope, operation: blockapi.OperationChanges, request: request, policy: &c.changesPolicy, preferred: preferred}, &reply)
	if err != nil {
		return nil, err
	}
	// A node that ignores the group names no feed servers, so its reply is not taken for that of one group.
	if c.recordFeedServers(request, &reply, endpointIndex); request.GroupCount > 0 && len(reply.FeedServers) != int(request.GroupCount) {
		return nil, errGroupsChanged
	}
	if len(reply.Results) != len(request.Queries) {
		return nil, newMalformedReply("%d queries have %d results", len(request.Queries), len(reply.Results))
	}
	for index, result := range reply.Results {
		if err := checkChanges(request.Queries[index].Start, request.Queries[index].End, result.Changes, result.Unstable); err != nil {
			return nil, err
		}
	}
	return reply.Results, nil
}

// FetchWatch returns the changes under the scope's prefix, as of a time after the call began.
func (c *Client) FetchWatch(ctx context.Context, scope Scope, request *blockapi.WatchRequest) (*blockapi.WatchReply, error) {
	reply, end := new(blockapi.WatchReply), page.GetPrefixEnd(scope.Prefix)
	if _, err := c.send(ctx, &call{Scope: scope, operation: blockapi.OperationWatch, request: request, policy: &c.watchPolicy}, reply); err != nil {
		return nil, err
	}
	return reply, cmp.Or(checkChanges(scope.Prefix, end, reply.Changes, reply.Cursor.Unstable), checkChanges(scope.Prefix, end, reply.Removed, nil))
}

func checkChanges(start, end string, changes []blockapi.Change, unstable []string) error {
	for rank, change := range changes {
		if change.Name < start || change.Name >= end || rank > 0 && change.Name <= changes[rank-1].Name {
			return newMalformedReply("the changed name %q is out of order or outside [%q, %q)", change.Name, start, end)
		}
	}
	if !slices.IsSorted(unstable) {
		return newMalformedReply("the unstable names are not ascending")
	}
	return nil
}
