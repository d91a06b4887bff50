package changefeed

import (
	"context"
	"sync"
	"time"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
)

// positionSource keeps a recent position of another node's feed, and thereby makes that node follow the disks.
// A reporter has one for the feed server. The feed server has one for its standby, without which the loss of the feed server would
// make all listers walk their blocks again at once (journal/decisions/listing/feed-standby.md).
type positionSource struct {
	lifetime context.Context
	policy   *hedge.Policy
	request  positionRequest
	// isWatched, which may be nil, supplies positionRequest.IsWatched.
	isWatched func() bool
	// selectNodes returns the nodes to ask, which may be none.
	selectNodes func() []layout.NodeIndex
	// timeout is how long after its start a refresh is waited for.
	timeout time.Duration

	mutex sync.Mutex // guards the fields below
	// position is the result of the refresh that ended at endTime. It is zero after a failure.
	position Position
	endTime  time.Time
	// pending is nil unless a refresh is in flight. It ends with the refresh, or after timeout.
	pending context.Context
}

// startRefresh asks for a position, unless that has just been done.
func (s *positionSource) startRefresh() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending != nil || time.Since(s.endTime) < maxReuseAge {
		return
	}
	pending, cancel := context.WithTimeout(s.lifetime, s.timeout)
	s.pending = pending
	go func() {
		defer cancel()
		position := s.fetchPosition()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.position, s.endTime, s.pending = position, time.Now(), nil
	}()
}

func (s *positionSource) fetchPosition() Position {
	if nodes := s.selectNodes(); len(nodes) > 0 {
		request := s.request
		request.IsWatched = s.isWatched != nil && s.isWatched()
		if reply, err := hedge.Call(s.lifetime, s.policy, PositionMethod, nodes, &request); err == nil {
			return *reply
		}
	}
	return Position{}
}

// waitForPosition is getPosition after the refresh in flight.
func (s *positionSource) waitForPosition() Position {
	s.mutex.Lock()
	pending := s.pending
	s.mutex.Unlock()
	if pending != nil {
		<-pending.Done()
	}
	return s.getPosition()
}

// getPosition returns the latest position, or zero if that is old. An old one would be safe, but is rarely covered.
func (s *positionSource) getPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.endTime) > maxPositionAge {
		return Position{}
	}
	return s.position
}
