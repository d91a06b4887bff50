package changefeed

import (
	"context"
	"sync"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/replication/quorum"
)

// server passes calls to the node's roles in its current group.
type server struct {
	lifetime context.Context
	client   *quorum.Client
	self     layout.NodeIndex

	mutex sync.Mutex // guards roles
	roles *groupRoles
}

type groupRoles struct {
	feedServer *FeedServer
	reporter   *reporter
}

// RegisterFeedServer makes the local node a possible feed server and reporter of whichever group it is in.
// Background work ends with lifetime.
func RegisterFeedServer(lifetime context.Context, mux *rpc.Mux, client *quorum.Client, self layout.NodeIndex) {
	s := &server{lifetime: lifetime, client: client, self: self}
	ChangesMethod.HandleInline(mux, func(request *changesRequest, respond func(*changesReply, error)) {
		if roles, err := s.getRoles(request.GroupID); err != nil {
			respond(nil, err)
		} else {
			roles.feedServer.serveChanges(request, respond)
		}
	})
	PositionMethod.Handle(mux, func(_ context.Context, request *positionRequest) (*Position, error) {
		roles, err := s.getRoles(request.GroupID)
		if err != nil {
			return nil, err
		}
		return roles.feedServer.servePosition(request)
	})
	ReportMethod.Handle(mux, func(ctx context.Context, request *reportRequest) (*reportReply, error) {
		roles, err := s.getRoles(request.GroupID)
		if err != nil {
			return nil, err
		}
		return roles.reporter.serveReport(ctx, request.IsFresh)
	})
}

// getRoles fails with diskapi.ErrMoving if the caller's placement table and the node's disagree on its group.
// A group with other sets gets a new feed, which covers no position of the previous one (I15). So does
// another history, because a recovery or a restore can lower the version of a key.
func (s *server) getRoles(groupID uint64) (*groupRoles, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	placement := s.client.Layout.GetPlacement()
	group := placement.FindGroup(s.self)
	if group == nil || group.ID != groupID {
		s.client.Layout.RequestRefresh()
		return nil, diskapi.ErrMoving
	}
	if s.roles == nil || s.roles.feedServer.group.ID != groupID || s.roles.feedServer.placement.GetLineageID() != placement.GetLineageID() {
		s.roles = &groupRoles{newFeedServer(s.lifetime, s.client, s.self, placement), newReporter(s.lifetime, s.client, placement, group)}
	}
	return s.roles, nil
}
