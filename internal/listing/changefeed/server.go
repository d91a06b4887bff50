package changefeed

import (
	"context"
	"sync"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

// server passes calls to the holder of the node's current group.
type server struct {
	lifetime context.Context
	client   *quorum.Client
	self     layout.NodeIndex

	mutex  sync.Mutex // guards holder
	holder *Holder
}

// RegisterHolder makes the local node a possible holder of the feed of whichever group it is in.
// Background work ends with lifetime.
func RegisterHolder(lifetime context.Context, mux *rpc.Mux, client *quorum.Client, self layout.NodeIndex) {
	s := &server{lifetime: lifetime, client: client, self: self}
	ChangesMethod.HandleInline(mux, func(request *changesRequest, respond func(*changesReply, error)) {
		if holder, err := s.getHolder(request.GroupID); err != nil {
			respond(nil, err)
		} else {
			holder.serveChanges(request, respond)
		}
	})
	reportMethod.Handle(mux, func(ctx context.Context, request *reportRequest) (*reportReply, error) {
		holder, err := s.getHolder(request.GroupID)
		if err != nil {
			return nil, err
		}
		return holder.serveReport(ctx, request)
	})
}

// getHolder fails with diskapi.ErrMoving if the caller's placement table and the node's disagree on its group.
// A group with other sets gets a new feed, which covers no position of the previous one (I15).
func (s *server) getHolder(groupID uint64) (*Holder, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	placement := s.client.Layout.GetPlacement()
	if group := placement.FindGroup(s.self); group == nil || group.ID != groupID {
		s.client.Layout.RequestRefresh()
		return nil, diskapi.ErrMoving
	}
	if s.holder == nil || s.holder.group.ID != groupID {
		s.holder = newHolder(s.lifetime, s.client, s.self, placement)
	}
	return s.holder, nil
}
