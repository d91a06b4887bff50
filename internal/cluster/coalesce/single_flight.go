package coalesce

import (
	"context"

	"golang.org/x/sync/singleflight"
)

// SingleFlight is a singleflight.Group with typed keys and results. Unlike with a SerialCoalescer, a caller may share an
// execution that is already in flight, so it must check whether the result is fresh enough. The zero value is ready.
type SingleFlight[Key ~string, Result any] struct {
	group singleflight.Group
}

// Start starts run in the background unless key has an execution in flight.
func (f *SingleFlight[Key, Result]) Start(key Key, run func() (Result, error)) { f.join(key, run) }

// Do is Start, and then waits for the execution or the end of ctx.
func (f *SingleFlight[Key, Result]) Do(ctx context.Context, key Key, run func() (Result, error)) (result Result, err error) {
	select {
	case shared := <-f.join(key, run):
		result, _ = shared.Val.(Result) // The assertion fails only for a nil interface value, which is the zero Result.
		return result, shared.Err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (f *SingleFlight[Key, Result]) join(key Key, run func() (Result, error)) <-chan singleflight.Result {
	return f.group.DoChan(string(key), func() (any, error) { return run() })
}
