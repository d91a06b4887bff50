package rpc

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"shardwalk/internal/testkit/slowtest"
)

// The lookup of node 1's own host fails when it starts. No dial to it is answered, so node 0 relies on its label.
func TestCallerIsAcceptedOnceItsOwnHostResolves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	listeners, addresses := openListeners(t, 3)
	callee := startNode(t, Config{Addresses: addresses[:2]}, listeners[0])
	var isResolvable atomic.Bool
	lookUpIP := func(context.Context, string, string) ([]net.IP, error) {
		if !isResolvable.Load() {
			return nil, errors.New("injected lookup failure")
		}
		return []net.IP{net.IPv4(127, 0, 0, 1)}, nil
	}
	caller := startNode(t, Config{Node: 1, Addresses: addresses[:2], lookUpIP: lookUpIP}, translatedListener{listeners[2], listeners[1].Addr()})
	expectRefusalAsCopy(t, caller, callee)
	isResolvable.Store(true)
	waitUntil(t, "a call succeeds", func() bool { return <-startEcho(echoMethod, caller, 0, 1) == nil })
}
