package ticket

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"shardwalk/internal/cluster/liveness"
)

// Session is one proxied write, whose handler outlasts the request that began it. It is the liveness.Relay of that handler.
type Session struct {
	// IsClientForwarded is set if a load balancer lies before the proxy. One behind the proxy needs no attention.
	IsClientForwarded bool

	server          *Server
	id              uint64
	signatureDigest string
	// ctx is that of the handler.
	ctx    context.Context
	cancel context.CancelFunc
	// clientStart is when the client had begun its request, at the latest.
	clientStart time.Time
	body        sessionBody

	mutex sync.Mutex // guards the fields below
	// changed is closed and replaced whenever a step may have become ready.
	changed chan struct{}
	// firstContext is that of the first request, and nil once that has been answered.
	firstContext context.Context
	output       sessionOutput
	stepCount    uint32
	lastStep     step
	// nextQuery waits for the next ticket, and sentQuery for the return of the last one. answeredQuery is the latest with a status. Each may be nil.
	nextQuery, sentQuery, answeredQuery *query
	// requestCount counts the requests that wait for a step. While it is zero, expiry runs from idleStart.
	requestCount  int
	idleStart     time.Time
	expiry        *time.Timer
	retainedBytes int64
	isClosed      bool
	deferredCheck func(context.Context) error
}

type sessionKey struct{}

// GetSession returns the Session of a handler's context, or nil if the request is not a proxy's write.
func GetSession(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// startSession starts handler, and returns its first step.
func (s *Server) startSession(handler http.Handler, writer http.ResponseWriter, request *http.Request) (step, error) {
	session := &Session{
		server: s, id: rand.Uint64(), signatureDigest: digestSignature(request), changed: make(chan struct{}), firstContext: request.Context(), requestCount: 1,
	}
	var clientAge time.Duration
	if _, err := fmt.Sscan(request.Header.Get(WriteHeader), &clientAge, &session.IsClientForwarded); err != nil || clientAge < 0 {
		return step{}, fmt.Errorf("%w: %s is %.80q", errInvalid, WriteHeader, request.Header.Get(WriteHeader))
	}
	session.clientStart = time.Now().Add(-liveness.Observe(request.Context()).Age).Add(-clientAge)
	session.body.initialize(writer, request)
	ctx := context.WithValue(context.WithoutCancel(request.Context()), sessionKey{}, session)
	session.ctx, session.cancel = context.WithCancel(liveness.NewContext(ctx, session))
	write := request.WithContext(session.ctx)
	write.Header, write.Body = request.Header.Clone(), &session.body
	delete(write.Header, WriteHeader)
	s.addSession(session)
	go session.runHandler(handler, write)
	// The handler may be reading the body, so the end of the request only cancels it.
	defer context.AfterFunc(request.Context(), session.cancel)()
	return session.waitForStep(context.WithoutCancel(request.Context()), 0)
}

func (s *Session) runHandler(handler http.Handler, write *http.Request) {
	defer context.AfterFunc(s.server.lifetime, s.cancel)()
	writer := &sessionWriter{session: s, header: http.Header{}}
	defer func() {
		failure := recover()
		if err, _ := failure.(error); failure != nil && !errors.Is(err, http.ErrAbortHandler) {
			s.server.options.Logger.Error("the handler of a proxied write panicked", "error", failure, "stack", string(debug.Stack()))
		}
		writer.WriteHeader(http.StatusOK)
		s.finish(failure != nil)
	}()
	handler.ServeHTTP(writer, write)
}

// finish follows the return of the handler. Its response is kept for the ticket that is under way, as far as memory allows.
func (s *Session) finish(isAborted bool) {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output.isFinished, s.output.isAborted = true, isAborted
	s.notifyLocked()
	if size := int64(len(s.output.body)) + sessionBytes; s.isClosed {
		s.server.removeSession(s)
	} else if s.requestCount == 0 && s.server.retainedBytes.TryAcquire(size) {
		s.retainedBytes = size
	} else if s.requestCount == 0 {
		s.closeLocked()
	}
}

func (s *Session) notifyLocked() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// closeLocked refuses all further tickets, and cancels the handler.
func (s *Session) closeLocked() {
	s.cancel()
	if s.expiry != nil {
		s.expiry.Stop()
	}
	if s.output.isFinished {
		s.server.removeSession(s)
	}
	s.server.retainedBytes.Release(s.retainedBytes)
	s.isClosed, s.retainedBytes = true, 0
}

// ExpireIfStalled ends the write if no request of its proxy has arrived for MinLifetime, and reports whether it did.
func (s *Session) ExpireIfStalled() bool { return s.expireAfter(MinLifetime) }

func (s *Session) expireAfter(lifetime time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isExpired := s.requestCount == 0 && time.Since(s.idleStart) >= lifetime
	if isExpired {
		s.closeLocked()
	}
	return isExpired
}

// resume accepts a ticket, and returns the step after it. A repeat of the ticket gets the same step, unless that was the last.
func (s *Session) resume(ctx context.Context, returned returnedTicket) (step, error) {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return step{}, errExpired
	}
	s.requestCount++
	if returned.ID.StepCount == s.stepCount {
		s.answerQueryLocked(returned.Status)
	}
	s.mutex.Unlock()
	return s.waitForStep(ctx, returned.ID.StepCount)
}

// waitForStep returns the step that follows the first stepCount steps. The caller has counted itself in requestCount.
func (s *Session) waitForStep(ctx context.Context, stepCount uint32) (step, error) {
	ticker := time.NewTicker(StepInterval)
	defer ticker.Stop()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.endRequestLocked()
	for isOverdue := false; s.stepCount == stepCount; {
		if err := ctx.Err(); err != nil {
			return step{}, err
		}
		if s.output.isFinished || s.body.hasEnded() && (isOverdue || s.nextQuery != nil || s.output.flushedSize > 0) {
			s.buildStepLocked()
			break
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ticker.C:
			isOverdue = true
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	if s.stepCount != stepCount+1 {
		return step{}, errExpired
	}
	return s.lastStep, nil
}

func (s *Session) endRequestLocked() {
	s.requestCount--
	switch {
	case s.requestCount > 0:
	case s.output.isFinished && s.retainedBytes == 0 || s.lastStep.Ticket.Token == "":
		s.closeLocked()
	case s.expiry == nil:
		s.idleStart, s.expiry = time.Now(), time.AfterFunc(Lifetime, func() { s.expireAfter(Lifetime) })
	default:
		s.idleStart = time.Now()
		s.expiry.Reset(Lifetime)
	}
}

func (s *Session) buildStepLocked() {
	s.lastStep, s.firstContext = s.output.takeStep(), nil
	s.stepCount++
	if s.notifyLocked(); s.output.isFinished {
		return
	}
	id := ticketID{Gateway: uint32(s.server.options.Node), SessionID: s.id, StepCount: s.stepCount}
	s.lastStep.Ticket = Ticket{Token: s.server.formatToken(id, s.signatureDigest), MaxUnconfirmedTime: NoProbe}
	if s.sentQuery, s.nextQuery = s.nextQuery, nil; s.sentQuery != nil {
		s.sentQuery.sendTime, s.lastStep.Ticket.MaxUnconfirmedTime = time.Now(), s.sentQuery.maxUnconfirmedTime
	}
}
