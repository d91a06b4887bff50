package ticket

import (
	"context"
	"time"

	"shardwalk/internal/cluster/presence"
)

// This file implements presence.Relay.

// query is shared by all calls of QueryClient that precede its ticket, such as those of the keys of a batch delete.
type query struct {
	maxUnconfirmedTime time.Duration
	// sendTime precedes the proxy's observation.
	sendTime time.Time
	// answered is closed once status is set.
	answered chan struct{}
	status   presence.Status
}

// Observe implements presence.Observer. Its Silence is only an estimate, which its UnconfirmedTime keeps from permitting a commit.
func (s *Session) Observe() presence.Status {
	s.mutex.Lock()
	firstContext := s.firstContext
	s.mutex.Unlock()
	age := time.Since(s.clientStart)
	isClosed := s.ctx.Err() != nil || firstContext != nil && presence.Observe(firstContext).IsClosed
	return presence.Status{IsClosed: isClosed, Silence: age, Age: age, UnconfirmedTime: NoProbe}
}

// QueryClient implements presence.Relay. It first reads the rest of the request's body into memory, up to MaxRepeatableBytes.
func (s *Session) QueryClient(ctx context.Context, maxUnconfirmedTime time.Duration) (presence.Status, error) {
	if err := s.body.bufferRest(); err != nil {
		return presence.Status{}, err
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
		return presence.Status{IsClosed: true}, nil
	}
	return presence.Status{}, ctx.Err()
}

func (s *Session) answerQueryLocked(status presence.Status) {
	if status.IsClosed {
		s.cancel()
	} else if s.sentQuery != nil {
		s.sentQuery.status = status
		close(s.sentQuery.answered)
		s.answeredQuery, s.sentQuery = s.sentQuery, nil
	}
}

// ExtrapolateStatus implements presence.Relay.
func (s *Session) ExtrapolateStatus() presence.Status {
	status := s.Observe()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answered := s.answeredQuery; answered != nil {
		elapsed := time.Since(answered.sendTime)
		status.Silence = min(answered.status.Silence, NoProbe-elapsed) + elapsed
		status.UnconfirmedTime = min(answered.status.UnconfirmedTime, NoProbe-elapsed) + elapsed
	}
	return status
}

// SwapDeferredCheck implements presence.Relay.
func (s *Session) SwapDeferredCheck(check func(context.Context) error) (previous func(context.Context) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.deferredCheck = s.deferredCheck, check
	return previous
}
