package blockserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/listing/changefeed"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/record"
	"shardwalk/internal/store/bucket"
)

// serveWatch keeps no state. A client that alters its unstable names misleads only itself.
func (s *Server) serveWatch(ctx context.Context, call *Call, request *blockapi.WatchRequest) (*blockapi.WatchReply, error) {
	query := changefeed.Query{Bucket: record.BucketID(request.Bucket), Start: call.Prefix, End: page.GetPrefixEnd(call.Prefix), ReportsRemoved: request.ReportsRemoved}
	watch, err := s.openCursor(&query, &request.Cursor)
	if err := cmp.Or(call.checkRange(query.Start, query.End), err); err != nil {
		return nil, err
	}
	var result changefeed.WatchResult
	err = s.withBucket(ctx, call, query.Bucket, func(current bucket.Bucket) (err error) {
		if result, err = s.options.Cache.Watch(ctx, query, watch); err != nil {
			return err
		}
		return current.CheckFence(result.BucketFence)
	})
	if err != nil || !result.IsCovered {
		return &blockapi.WatchReply{}, err
	}
	signedPosition, positionErr := s.sealPositions(query.Bucket, query.Start, query.End, result.Next.Positions)
	renewal, renewalErr := s.sealPositions(query.Bucket, query.Start, query.End, result.Next.Renewal)
	return &blockapi.WatchReply{
		Cursor:  blockapi.WatchCursor{SignedPosition: signedPosition, Renewal: renewal, Unstable: result.Next.Unstable},
		Changes: encodeChanges(result.Changes), Removed: encodeChanges(result.Removed), IsPartial: result.IsPartial, IsRepeated: result.IsRepeated,
	}, cmp.Or(positionErr, renewalErr)
}

func (s *Server) openCursor(query *changefeed.Query, cursor *blockapi.WatchCursor) (changefeed.Watch, error) {
	if len(cursor.SignedPosition) == 0 {
		return changefeed.Watch{}, nil
	}
	if !slices.IsSorted(cursor.Unstable) {
		return changefeed.Watch{}, fmt.Errorf("%w: the unstable names are not ascending", blockapi.ErrInvalidMessage)
	}
	positions, positionErr := s.openPositions(query.Bucket, query.Start, query.End, cursor.SignedPosition)
	renewal, renewalErr := s.openPositions(query.Bucket, query.Start, query.End, cursor.Renewal)
	return changefeed.Watch{Positions: positions, Renewal: renewal, Unstable: cursor.Unstable}, cmp.Or(positionErr, renewalErr)
}
