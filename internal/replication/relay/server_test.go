package relay

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// runOnGroup gives test a gateway of one 6+2 set. Each disk answers with the index that its request names,
// or fails if it is among the first failedCount.
func runOnGroup(t *testing.T, failedCount int, test func(*testing.T, *rpctest.Network, *Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := layout.New(layout.Shape{DiskCounts: append(slices.Repeat([]int{1}, minGroupSize), 0), SetSize: minGroupSize, Parity: 2})
		if err != nil {
			t.Fatal(err)
		}
		network := rpctest.NewNetwork(1)
		for node := range layout.NodeIndex(minGroupSize) {
			mux, endpoint := new(rpc.Mux), network.NewEndpoint(node)
			diskapi.Reserve.HandleInline(mux, func(request *diskapi.ReserveRequest, respond func(*diskapi.ReserveReply, error)) {
				if int(request.Disk.Index) < failedCount || cluster.GetNode(request.Disk) != node {
					respond(nil, diskapi.ErrOffline)
					return
				}
				respond(&diskapi.ReserveReply{State: diskapi.State{Highest: uint64(request.Disk.Index)}}, nil)
			})
			Register(mux, cluster, node, endpoint)
			endpoint.Serve(mux)
		}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls in flight reach their timeouts.
		test(t, network, NewClient(cluster, 0, network.Attach(minGroupSize, nil)))
	})
}

// sendReservations returns the disks that replied, and checks that each reply is that disk's own.
func sendReservations(t *testing.T, client *Client) (replied layout.DiskMask) {
	_ = Send(t.Context(), client.SelectRoute(0), diskapi.Reserve,
		func(disk layout.DiskID) *diskapi.ReserveRequest { return &diskapi.ReserveRequest{Disk: disk} },
		func(disk layout.DiskIndex, reply *diskapi.ReserveReply) {
			if reply.State.Highest != uint64(disk) || replied.Has(disk) {
				t.Errorf("disk %d has the reply of disk %d, after replies from %b", disk, reply.State.Highest, replied)
			}
			replied = replied.With(disk)
		})
	return replied
}

func TestFailedDisksAreNotReportedAsReplies(t *testing.T) {
	for failedCount, expected := range map[int]layout.DiskMask{2: 0b11111100, 3: 0b11111000} {
		runOnGroup(t, failedCount, func(t *testing.T, _ *rpctest.Network, client *Client) {
			if actual := sendReservations(t, client); actual != expected {
				t.Errorf("failedCount=%d: expected replies from %b, actual %b", failedCount, expected, actual)
			}
		})
	}
}

func TestSlowRelayIsAvoidedAndNoDiskIsWaitedFor(t *testing.T) {
	runOnGroup(t, 0, func(t *testing.T, network *rpctest.Network, client *Client) {
		network.Pause(client.SelectRoute(0).nodes[0])
		for _, maxElapsed := range []time.Duration{2 * minHedgeDelay, 0} {
			startTime := time.Now()
			if replied := sendReservations(t, client); replied.Count() != client.layout.Quorum() || time.Since(startTime) > maxElapsed {
				t.Fatalf("replies from %b after %v, expected a quorum within %v", replied, time.Since(startTime), maxElapsed)
			}
		}
	})
}

func TestMalformedFanOutIsRefused(t *testing.T) {
	runOnGroup(t, 0, func(t *testing.T, _ *rpctest.Network, client *Client) {
		sizes := make([]uint32, minGroupSize)
		for _, request := range []*fanOutRequest{{Set: 1, Sizes: sizes}, {Sizes: sizes[1:]}, {Sizes: sizes, Requests: []byte{0}}} {
			if _, err := fanOutMethod.Call(t.Context(), client.transport, 0, request); !errors.Is(err, rpc.ErrBadRequest) {
				t.Errorf("request=%+v: expected ErrBadRequest, actual %v", request, err)
			}
		}
	})
}

func TestHighRateSpreadsGatewaysOverRelays(t *testing.T) {
	runOnGroup(t, 0, func(t *testing.T, _ *rpctest.Network, client *Client) {
		sharedRelay := client.SelectRoute(0).nodes[0]
		client = NewClient(client.layout, (sharedRelay+1)%minGroupSize, client.transport)
		for range singleRelayRate {
			client.SelectRoute(0)
		}
		for _, expected := range []layout.NodeIndex{client.self, sharedRelay} {
			if actual := client.SelectRoute(0).nodes[0]; actual != expected {
				t.Errorf("expected relay %d, actual %d", expected, actual)
			}
			time.Sleep(time.Minute)
		}
	})
}
