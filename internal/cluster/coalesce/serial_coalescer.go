// Package coalesce lets concurrent requests share one execution without weakening freshness.
package coalesce

import (
	"context"
	"sync"
)

// SerialCoalescer runs one execution at a time. A caller shares only an execution that starts after it arrived,
// never one in flight. The zero value is ready.
type SerialCoalescer[Result any] struct {
	mutex     sync.Mutex // guards isRunning and next
	isRunning bool
	next      *execution[Result]
}

type execution[Result any] struct {
	run      func() (Result, error)
	finished chan struct{}
	result   Result
	err      error
}

func (e *execution[Result]) wait(ctx context.Context) (Result, error) {
	select {
	case <-e.finished:
		return e.result, e.err
	case <-ctx.Done():
		var zero Result
		return zero, ctx.Err()
	}
}

// Do returns the result of an execution of run, or of another caller's equivalent function, that starts
// after this call. The execution continues if ctx ends.
func (g *SerialCoalescer[Result]) Do(ctx context.Context, run func() (Result, error)) (Result, error) {
	g.mutex.Lock()
	shared := g.enqueueLocked(run)
	g.mutex.Unlock()
	return shared.wait(ctx)
}

func (g *SerialCoalescer[Result]) enqueueLocked(run func() (Result, error)) *execution[Result] {
	if g.next == nil {
		g.next = &execution[Result]{run: run, finished: make(chan struct{})}
	}
	if !g.isRunning {
		g.isRunning = true
		go g.runAll()
	}
	return g.next
}

func (g *SerialCoalescer[Result]) runAll() {
	for {
		g.mutex.Lock()
		current := g.next
		g.next, g.isRunning = nil, current != nil
		g.mutex.Unlock()
		if current == nil {
			return
		}
		current.result, current.err = current.run()
		close(current.finished)
	}
}
