package quorum

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/relay"
)

// overloadedNode refuses every call, and counts those that are not pings.
type overloadedNode struct{ callCount *atomic.Int64 }

func (n overloadedNode) Dispatch(_ context.Context, method rpc.MethodID, _ time.Duration, _ []byte, respond func(rpc.Message, error)) {
	if method != rpc.PingMethod.ID {
		n.callCount.Add(1)
	}
	respond(nil, rpc.ErrOverloaded)
}

func TestWriteEndsAfterTwoRelaysRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const setSize, gateway = 16, 16
		cluster, err := layout.New(layout.Shape{DiskCounts: append(slices.Repeat([]int{1}, setSize), 0), SetSize: setSize, Parity: 4})
		if err != nil {
			t.Fatal(err)
		}
		network, callCount := rpctest.NewNetwork(1), new(atomic.Int64)
		for node := range layout.NodeIndex(setSize) {
			network.Attach(node, overloadedNode{callCount})
		}
		client := NewClient(cluster, network.Attach(gateway, nil), time.Now)
		client.Relay = relay.NewClient(cluster, gateway, client.Transport)
		const writeCount = 100
		var writes sync.WaitGroup
		for index := range writeCount {
			writes.Go(func() {
				_, err := client.WriteRecord(t.Context(), Target{Key: record.NewKey(record.SpaceObject, 1, strconv.Itoa(index))}, record.KindTombstone, nil)
				if !errors.Is(err, ErrNoQuorum) || !errors.Is(rpc.ToWireError(err), rpc.ErrOverloaded) {
					t.Errorf("expected an error that crosses the wire as ErrOverloaded, actual %v", err)
				}
			})
		}
		// The writes wait for one hedge delay. At its start and at its end, one is the probe that asks the other three relays.
		const maxCallCount = 2*writeCount + 2*3
		if writes.Wait(); callCount.Load() < 2*writeCount || callCount.Load() > maxCallCount {
			t.Errorf("callCount=%d, expected %d to %d", callCount.Load(), 2*writeCount, maxCallCount)
		}
	})
}
