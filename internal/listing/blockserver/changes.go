package blockserver

import (
	"context"
	"crypto/hmac"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/block"
	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/revalidation"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
)

func (s *Server) serveChanges(ctx context.Context, call *Call, request *blockapi.ChangesRequest) (*blockapi.ChangesReply, error) {
	queries, err := s.decodeQueries(call, request)
	if err != nil {
		return nil, err
	}
	var results []changefeed.Result
	err = s.withBucket(ctx, call, record.BucketID(request.Bucket), func(current bucket.Bucket) (err error) {
		results, err = s.revalidateQueries(ctx, request, queries)
		for index := 0; err == nil && index < len(results); index++ {
			err = current.CheckFence(results[index].BucketFence)
		}
		return err
	})
	reply := &blockapi.ChangesReply{Results: make([]blockapi.ChangesResult, len(results)), Node: s.GetNodeIndex(), FeedServers: s.listFeedServers(queries, results)}
	for index := 0; err == nil && index < len(results); index++ {
		reply.Results[index], err = s.encodeResult(&queries[index], &results[index])
	}
	return reply, err
}

func (s *Server) revalidateQueries(ctx context.Context, request *blockapi.ChangesRequest, queries []changefeed.Query) ([]changefeed.Result, error) {
	if request.GroupCount == 0 {
		return s.options.Cache.Revalidate(ctx, queries)
	}
	return s.options.Cache.RevalidateGroup(ctx, changefeed.GroupCall{Index: int(request.GroupIndex), Count: int(request.GroupCount), IsRaced: request.IsRaced}, queries)
}

// GetNodeIndex returns the index by which replies name this node.
func (s *Server) GetNodeIndex() uint16 { return uint16(s.options.Self) }

// listFeedServers returns the nodes that would be asked about the first covered one of results, or else about the first of queries.
func (s *Server) listFeedServers(queries []changefeed.Query, results []changefeed.Result) (groups [][]uint16) {
	positions := queries[0].Positions
	if index := slices.IndexFunc(results, func(result changefeed.Result) bool { return result.IsCovered }); index >= 0 {
		positions = results[index].Positions
	}
	for _, nodes := range s.options.Cache.ListFeedServers(positions) {
		encoded := make([]uint16, len(nodes))
		for rank, node := range nodes {
			encoded[rank] = uint16(node)
		}
		groups = append(groups, encoded)
	}
	return groups
}

func (s *Server) decodeQueries(call *Call, request *blockapi.ChangesRequest) ([]changefeed.Query, error) {
	if request.GroupIndex >= max(1, request.GroupCount) {
		return nil, fmt.Errorf("%w: its group %d is not below its group_count %d", blockapi.ErrInvalidMessage, request.GroupIndex, request.GroupCount)
	}
	if count := len(request.Queries); count == 0 || count > revalidation.MaxQueries {
		return nil, fmt.Errorf("%w: it has %d queries, expected 1 to %d", blockapi.ErrInvalidMessage, count, revalidation.MaxQueries)
	}
	queries := make([]changefeed.Query, len(request.Queries))
	for index, query := range request.Queries {
		if err := call.checkRange(query.Start, query.End); err != nil {
			return nil, err
		}
		if !slices.IsSorted(query.Resolve) {
			return nil, fmt.Errorf("%w: the names to resolve are not ascending", blockapi.ErrInvalidMessage)
		}
		positions, err := s.openPositions(record.BucketID(request.Bucket), query.Start, query.End, query.SignedPosition)
		if err != nil {
			return nil, err
		}
		queries[index] = changefeed.Query{Bucket: record.BucketID(request.Bucket), Start: query.Start, End: query.End, Positions: positions, Resolve: query.Resolve}
	}
	return queries, nil
}

func (s *Server) encodeResult(query *changefeed.Query, result *changefeed.Result) (encoded blockapi.ChangesResult, err error) {
	if !result.IsCovered || max(len(result.Changes), len(result.Unstable)) > blockapi.MaxArraySize {
		return encoded, nil
	}
	encoded.Unstable, encoded.Changes = result.Unstable, encodeChanges(result.Changes)
	encoded.SignedPosition, err = s.sealPositions(query.Bucket, query.Start, query.End, result.Positions)
	return encoded, err
}

func encodeChanges(changes []block.Change) []blockapi.Change {
	encoded := make([]blockapi.Change, len(changes))
	for index := range changes {
		encoded[index] = blockapi.EncodeChange(&changes[index])
	}
	return encoded
}

// sealPositions returns the signed position of a range: its feed positions, and a MAC that also covers the bucket and the range.
func (s *Server) sealPositions(id record.BucketID, start, end string, positions []changefeed.Position) (signedPosition []byte, err error) {
	for index := range positions {
		if signedPosition, err = positions[index].MarshalMsg(signedPosition); err != nil {
			return nil, err
		}
	}
	return append(signedPosition, s.computePositionMAC(id, start, end, signedPosition)...), nil
}

// openPositions is the inverse of sealPositions.
func (s *Server) openPositions(id record.BucketID, start, end string, signedPosition []byte) (positions []changefeed.Position, err error) {
	encoded := signedPosition[:max(0, len(signedPosition)-token.MACSize)]
	if !hmac.Equal(signedPosition[len(encoded):], s.computePositionMAC(id, start, end, encoded)) {
		return nil, fmt.Errorf("%w: a signed position was altered, or issued for another range", blockapi.ErrInvalidMessage)
	}
	for len(encoded) > 0 && err == nil {
		positions = append(positions, changefeed.Position{})
		encoded, err = positions[len(positions)-1].UnmarshalMsg(encoded)
	}
	return positions, err
}

func (s *Server) computePositionMAC(id record.BucketID, start, end string, encodedPositions []byte) []byte {
	content := msgp.AppendUint64(make([]byte, 0, 32+len(start)+len(end)+len(encodedPositions)), uint64(id))
	return s.tokens.ComputePositionMAC(append(msgp.AppendString(msgp.AppendString(content, start), end), encodedPositions...))
}
