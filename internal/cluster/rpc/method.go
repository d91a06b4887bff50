package rpc

import (
	"context"
	"fmt"
	"time"

	"shardwalk/internal/cluster/layout"
)

// Method is a typed remote procedure. *Request and *Reply implement Message.
type Method[Request, Reply any] struct {
	ID      MethodID
	Lane    Lane
	Timeout time.Duration
	// IsUrgent is as in Call.
	IsUrgent bool
}

// Start sends request and runs done exactly once, under the rules of Call.Done.
func (m Method[Request, Reply]) Start(transport Transport, node layout.NodeIndex, request *Request, done func(*Reply, error)) {
	reply := new(Reply)
	transport.Start(Call{
		Node: node, Method: m.ID, Lane: m.Lane, Timeout: m.Timeout, IsUrgent: m.IsUrgent,
		Request: any(request).(Message), Reply: any(reply).(Message),
		Done: func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(reply, nil)
		},
	})
}

// Call sends request and waits for the reply or the end of ctx.
func (m Method[Request, Reply]) Call(ctx context.Context, transport Transport, node layout.NodeIndex, request *Request) (*Reply, error) {
	type result struct {
		reply *Reply
		err   error
	}
	results := make(chan result, 1)
	m.Start(transport, node, request, func(reply *Reply, err error) { results <- result{reply, err} })
	select {
	case received := <-results:
		return received.reply, received.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Handle registers a handler that may block. It runs on its own goroutine, under the caller's timeout.
func (m Method[Request, Reply]) Handle(mux *Mux, handler func(context.Context, *Request) (*Reply, error)) {
	m.register(mux, func(ctx context.Context, timeout time.Duration, request *Request, respond func(*Reply, error)) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			respond(handler(ctx, request))
		}()
	})
}

// HandleInline registers a handler that runs on the connection's reader goroutine. It must not block,
// and must call respond exactly once, from any goroutine.
func (m Method[Request, Reply]) HandleInline(mux *Mux, handler func(request *Request, respond func(*Reply, error))) {
	m.register(mux, func(_ context.Context, _ time.Duration, request *Request, respond func(*Reply, error)) {
		handler(request, respond)
	})
}

func (m Method[Request, Reply]) register(mux *Mux, handler func(context.Context, time.Duration, *Request, func(*Reply, error))) {
	if mux.handlers[m.ID] != nil {
		panic(fmt.Sprintf("rpc: method %d is registered twice", m.ID))
	}
	mux.handlers[m.ID] = func(ctx context.Context, timeout time.Duration, payload []byte, respond func(Message, error)) {
		request := new(Request)
		if _, err := any(request).(Message).UnmarshalMsg(payload); err != nil {
			respond(nil, newBadRequestError(m.ID, err))
			return
		}
		handler(ctx, timeout, request, func(reply *Reply, err error) {
			if err != nil {
				respond(nil, err)
				return
			}
			respond(any(reply).(Message), nil)
		})
	}
}

// methodIDCount exceeds every method id.
const methodIDCount = 141

// Mux routes incoming calls to handlers. All registration precedes the first Dispatch.
// Method ids 1 to 39 belong to diskapi, 40 to 69 to heal, 70 to 99 to the listing packages, 100 to 119 to admin, 120 to 139 to moves, and 140 to tickets.
type Mux struct {
	// Admit, if set, refuses a request or returns the part of its payload that is the message. It must not block.
	Admit    func(method MethodID, payload []byte) ([]byte, error)
	handlers [methodIDCount]func(ctx context.Context, timeout time.Duration, payload []byte, respond func(Message, error))
}

// Dispatch implements Dispatcher.
func (m *Mux) Dispatch(ctx context.Context, method MethodID, timeout time.Duration, payload []byte, respond func(Message, error)) {
	if int(method) >= len(m.handlers) || m.handlers[method] == nil {
		respond(nil, newBadRequestError(method, "unknown method"))
		return
	}
	if m.Admit != nil {
		var err error
		if payload, err = m.Admit(method, payload); err != nil {
			respond(nil, err)
			return
		}
	}
	m.handlers[method](ctx, timeout, payload, respond)
}
