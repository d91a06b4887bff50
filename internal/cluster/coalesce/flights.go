package coalesce

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// Flights runs at most one execution for each key. Unlike with a Gate, a caller may share an execution
// that is already in flight, so it must check whether the result is fresh enough. The zero value is ready.
type Flights[Key comparable, Result any] struct {
	mutex   sync.Mutex // guards running
	running map[Key]*execution[Result]
}

// Start starts run in the background unless key has an execution in flight.
func (f *Flights[Key, Result]) Start(key Key, run func() (Result, error)) { f.join(key, run) }

// Do is Start, and then waits for the execution or the end of ctx.
func (f *Flights[Key, Result]) Do(ctx context.Context, key Key, run func() (Result, error)) (Result, error) {
	return f.join(key, run).wait(ctx)
}

// ListKeys returns the keys that have an execution in flight.
func (f *Flights[Key, Result]) ListKeys() []Key {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Keys(f.running))
}

func (f *Flights[Key, Result]) join(key Key, run func() (Result, error)) *execution[Result] {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if shared := f.running[key]; shared != nil {
		return shared
	}
	if f.running == nil {
		f.running = make(map[Key]*execution[Result])
	}
	started := &execution[Result]{finished: make(chan struct{})}
	f.running[key] = started
	go func() {
		started.result, started.err = run()
		f.mutex.Lock()
		delete(f.running, key)
		f.mutex.Unlock()
		close(started.finished)
	}()
	return started
}
