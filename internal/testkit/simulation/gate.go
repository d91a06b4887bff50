package simulation

import (
	"context"
	"sync/atomic"
)

// gate blocks goroutines while it is closed. The zero value is open. One goroutine opens and closes it.
type gate struct{ opened atomic.Pointer[chan struct{}] }

func (g *gate) close() { g.opened.CompareAndSwap(nil, new(make(chan struct{}))) }

func (g *gate) open() {
	if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

// waitUntilOpen also returns when ctx ends.
func (g *gate) waitUntilOpen(ctx context.Context) {
	if opened := g.opened.Load(); opened != nil {
		select {
		case <-*opened:
		case <-ctx.Done():
		}
	}
}
