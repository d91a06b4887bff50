package ticket

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/system/timing"
)

const (
	// Lifetime is how long a write waits for its proxy's next request.
	Lifetime = 30 * time.Second
	// MinLifetime replaces Lifetime while other requests wait for the write's slot, and while the node stops.
	MinLifetime = 2 * time.Second
	// maxRetainedBytes bounds the responses of finished writes whose tickets have not returned. Each counts sessionBytes more than its body.
	maxRetainedBytes  = 16 << 20
	sessionBytes      = 4 << 10
	drainPollInterval = 10 * time.Millisecond
)

var (
	errInvalid = errors.New("the ticket is malformed, or is not one of this cluster for that signature")
	errExpired = errors.New("the ticket has expired, or its node has restarted")
	// errNotForwarded leaves the ticket valid: another node may reach its gateway.
	errNotForwarded = errors.New("forward the ticket")
)

// ticketID names one step of one write.
type ticketID struct {
	Gateway   uint32
	SessionID uint64
	StepCount uint32
}

// returnedTicket is the request of forwardMethod.
type returnedTicket struct {
	ID     ticketID
	Status liveness.Status
}

var forwardMethod = rpc.Method[rpc.JSONMessage[returnedTicket], rpc.JSONMessage[step]]{ID: 140, Lane: rpc.LaneBulk, Timeout: 2 * StepInterval}

// Options configure a Server. All are required.
type Options struct {
	// Key authenticates tickets, and is the same on all nodes.
	Key       [32]byte
	Node      layout.NodeIndex
	Transport rpc.Transport
	Mux       *rpc.Mux
	Logger    *slog.Logger
}

// Server has the proxied writes of one node. Admission bounds those in progress, because each keeps its slot.
type Server struct {
	options       Options
	lifetime      context.Context
	retainedBytes *semaphore.Weighted

	mutex    sync.Mutex // guards sessions
	sessions map[uint64]*Session
}

// NewServer returns a Server whose writes are cancelled at the end of lifetime.
func NewServer(lifetime context.Context, options Options) *Server {
	server := &Server{options: options, lifetime: lifetime, retainedBytes: semaphore.NewWeighted(maxRetainedBytes), sessions: map[uint64]*Session{}}
	forwardMethod.Handle(options.Mux, func(ctx context.Context, request *rpc.JSONMessage[returnedTicket]) (*rpc.JSONMessage[step], error) {
		next, err := server.resumeSession(ctx, request.Value)
		return &rpc.JSONMessage[step]{Value: next}, err
	})
	return server
}

// WrapHandler serves returned tickets, and runs handler in a Session for each write that asks for tickets.
func (s *Server) WrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var next step
		var err error
		switch {
		case request.Header[ReturnHeader] != nil:
			next, err = s.routeTicket(request)
		case request.Header[WriteHeader] != nil && request.Method != http.MethodGet && request.Method != http.MethodHead:
			next, err = s.startSession(handler, writer, request)
		default:
			handler.ServeHTTP(writer, request)
			return
		}
		if err != nil {
			writeRefusal(writer, err)
		} else {
			next.writeTo(writer)
		}
	})
}

func writeRefusal(writer http.ResponseWriter, cause error) {
	statusCode := http.StatusServiceUnavailable
	if errors.Is(cause, errInvalid) {
		statusCode = http.StatusForbidden
	}
	if !errors.Is(cause, errNotForwarded) {
		writer.Header().Set(StepHeader, RefusedStep)
	}
	http.Error(writer, cause.Error(), statusCode)
}

// formatToken returns id under an HMAC that also covers signatureDigest. Only a holder of both the token and the signed
// request can thus affect the write (I14), and no node forwards any other ticket.
func (s *Server) formatToken(id ticketID, signatureDigest string) string {
	encoded, _ := binary.Append(nil, binary.BigEndian, id) // Append fails only for a type without a fixed size.
	mac := hmac.New(sha256.New, s.options.Key[:])
	mac.Write(encoded)
	mac.Write([]byte(signatureDigest))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(encoded))
}

// parseTicket decodes and authenticates the value of ReturnHeader.
func (s *Server) parseTicket(value string) (returned returnedTicket, err error) {
	var token, signatureDigest string
	status := &returned.Status
	_, scanErr := fmt.Sscan(value, &token, &signatureDigest, &status.IsClosed, &status.ClientWaitTime, &status.UnconfirmedTime)
	encoded, tokenErr := base64.RawURLEncoding.DecodeString(token)
	_, idErr := binary.Decode(encoded, binary.BigEndian, &returned.ID)
	if errors.Join(scanErr, tokenErr, idErr) != nil || !hmac.Equal([]byte(token), []byte(s.formatToken(returned.ID, signatureDigest))) {
		return returned, errInvalid
	}
	return returned, nil
}

// routeTicket passes the ticket of request to its gateway, and returns the next step.
func (s *Server) routeTicket(request *http.Request) (step, error) {
	returned, err := s.parseTicket(request.Header.Get(ReturnHeader))
	if err != nil {
		return step{}, err
	}
	gateway := layout.NodeIndex(returned.ID.Gateway)
	if gateway == s.options.Node {
		return s.resumeSession(request.Context(), returned)
	}
	reply, err := forwardMethod.Call(request.Context(), s.options.Transport, gateway, &rpc.JSONMessage[returnedTicket]{Value: returned})
	if err != nil {
		return step{}, fmt.Errorf("%w to node %d: %w", errNotForwarded, gateway, err)
	}
	return reply.Value, nil
}

func (s *Server) resumeSession(ctx context.Context, returned returnedTicket) (step, error) {
	session := s.getSession(returned.ID.SessionID)
	if session == nil {
		return step{}, errExpired
	}
	return session.resume(ctx, returned)
}

// getSession returns nil if no write has id.
func (s *Server) getSession(id uint64) *Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[id]
}

func (s *Server) addSession(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[session.id] = session
}

func (s *Server) removeSession(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, session.id)
}

func (s *Server) listSessions() []*Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.sessions))
}

// Drain waits until the writes that are in progress at the call have ended, or until ctx ends.
func (s *Server) Drain(ctx context.Context) {
	for sessions := s.listSessions(); len(sessions) > 0 && timing.Sleep(ctx, drainPollInterval); {
		sessions = slices.DeleteFunc(sessions, func(session *Session) bool {
			session.ExpireIfStalled()
			return s.getSession(session.id) == nil
		})
	}
}
