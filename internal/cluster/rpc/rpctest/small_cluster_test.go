package rpctest_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// suspectNeighborsTransport suspects nodes 1 to 3. A call to another node ends at once with callError.
type suspectNeighborsTransport struct {
	rpc.Transport
	callError error
}

func (suspectNeighborsTransport) IsSuspect(node layout.NodeIndex) bool { return node <= 3 }

func (t suspectNeighborsTransport) Start(call rpc.Call) { call.Done(t.callError) }

func TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip(t *testing.T) {
	const silence = 600 * time.Millisecond
	connectedPeers := []layout.NodeIndex{1, 2, 3}
	for name, test := range map[string]struct {
		otherPeers []layout.NodeIndex
		callError  error
		expected   time.Duration
	}{
		"no other node":       {nil, nil, silence},
		"other node stopped":  {[]layout.NodeIndex{4}, rpc.ErrUnreachable, silence},
		"other nodes running": {[]layout.NodeIndex{4, 5, 6}, rpc.ErrBadRequest, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			meter := rpc.RoundTripMeter{
				Transport:      suspectNeighborsTransport{callError: test.callError},
				ConnectedPeers: slices.Values(connectedPeers), AllPeers: slices.Values(slices.Concat(connectedPeers, test.otherPeers)),
			}
			meter.GetRoundTrip()
			time.Sleep(silence)
			if actual := meter.GetRoundTrip(); actual != test.expected {
				t.Errorf("%s: roundTrip=%v, expected %v", name, actual, test.expected)
			}
		})
	}
}
