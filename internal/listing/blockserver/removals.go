package blockserver

import (
	"context"

	"shardwalk/internal/listing/blockapi"
	"shardwalk/internal/record"
)

// These bound the work of one call, and its reply, which a scope record repeats.
const (
	maxRemovalRecordCount = 8192
	maxRemovalNameBytes   = 512 << 10
)

// serveRemovals reads the retired ids. A removal writes one before it changes the key's head.
func (s *Server) serveRemovals(ctx context.Context, call *Call, request *blockapi.RemovalsRequest) (*blockapi.RemovalsReply, error) {
	reply := new(blockapi.RemovalsReply)
	current, err := s.options.Buckets.Get(ctx, call.BucketName) // A cached record may be from before the enabling.
	switch {
	case err != nil:
		return nil, err
	case current.ID != record.BucketID(request.Bucket):
		return nil, errOtherBucket
	case !current.IsVersioned():
		return reply, nil
	}
	start := record.GetRetiredIDKey(record.NewKey(record.SpaceObject, record.GetEntryBucket(current.ID), record.EscapeName(call.Prefix)))
	found, err := s.options.Walker.ScanAllSets(ctx, start, record.PrefixEnd(start), maxRemovalRecordCount)
	if err != nil {
		return nil, err
	}
	reply.IsPartial = len(found.Entries) == maxRemovalRecordCount
	nameBytes := 0
	for _, retired := range found.Entries {
		name, _, _ := record.ParseEntryName(retired.Key.Name())
		if count := len(reply.Removals); count == 0 || reply.Removals[count-1].Name != name {
			if nameBytes += len(name); nameBytes > maxRemovalNameBytes {
				reply.IsPartial = true
				break
			}
			reply.Removals = append(reply.Removals, blockapi.Removal{Name: name})
		}
		last := &reply.Removals[len(reply.Removals)-1]
		last.TimeMillis = max(last.TimeMillis, retired.Record.Version.WriteID.GetUnixMillis())
	}
	return reply, nil
}
