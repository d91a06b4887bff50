package ticket

import (
	"context"
	"time"

	"shardwalk/internal/cluster/liveness"
)

// This file implements liveness.Relay.

// query is shared by all calls of QueryClient that precede its ticket, such as those of the keys of a batch delete.
type query struct {
	maxUnconfirmedTime time.Duration
	// sendTime precedes the proxy's observation.
	sendTime time.Time
	// answered is closed once status is set.
	answered chan struct{}
	status   liveness.Status
}

// Observe implements liveness.Observer. Its ClientWaitTime is only an estimate, which its UnconfirmedTime keeps from permitting a commit.
func (s *Session) Observe() liveness.Status {
	s.mutex.Lock()
	firstContext := s.firstContext
	s.mutex.Unlock()
	age := time.Since(s.clientStart)
	isClosed := s.ctx.Err() != nil || firstContext != nil && liveness.Observe(firstContext).IsClosed
	return liveness.Status{IsClosed: isClosed, ClientWaitTime: age, Age: age, UnconfirmedTime: NoProbe}
}

// QueryClient implements liveness.Relay. It first reads the rest of the request's body into memory, up to MaxRepeatableBytes.
func (s *Session) QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (liveness.Status, error) {
	if err := s.body.bufferRest(); err != nil {
		return liveness.Status{}, err
	}
	s.mutex.Lock()
	if s.nextQuery == nil {
		s.nextQuery = &query{maxUnconfirmedTime: NoProbe, answered: make(chan struct{})}
		s.notifyLocked()
	}
	shared := s.nextQuery
	shared.maxUnconfirmedTime = min(shared.maxUnconfirmedTime, maxUnconfirmedTime)
	s.mutex.Unlock()
	select {
	case <-shared.answered:
		return shared.status, nil
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	if s.ctx.Err() != nil {
		return liveness.Status{IsClosed: true}, nil
	}
	return liveness.Status{}, ctx.Err()
}

func (s *Session) answerQueryLocked(status liveness.Status) {
	if status.IsClosed {
		s.cancel()
	} else if s.sentQuery != nil {
		s.sentQuery.status = status
		close(s.sentQuery.answered)
		s.answeredQuery, s.sentQuery = s.sentQuery, nil
	}
}

// ExtrapolateStatus implements liveness.Relay.
func (s *Session) ExtrapolateStatus() liveness.Status {
	status := s.Observe()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answered := s.answeredQuery; answered != nil {
		elapsed := time.Since(answered.sendTime)
		status.ClientWaitTime = min(answered.status.ClientWaitTime, NoProbe-elapsed) + elapsed
		status.UnconfirmedTime = min(answered.status.UnconfirmedTime, NoProbe-elapsed) + elapsed
	}
	return status
}

// SwapDeferredCheck implements liveness.Relay.
func (s *Session) SwapDeferredCheck(check func(context.Context) error) (previous func(context.Context) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.deferredCheck = s.deferredCheck, check
	return previous
}
