package rpctest_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// suspectNeighborsTransport suspects nodes 1 to 3. A call to another node ends at once with callError, unless that is one of runningPeers.
type suspectNeighborsTransport struct {
	rpc.Transport
	callError    error
	runningPeers []layout.NodeIndex
	callCount    *int
}

func (suspectNeighborsTransport) IsSuspect(node layout.NodeIndex) bool { return node <= 3 }

func (t suspectNeighborsTransport) Start(call rpc.Call) {
	*t.callCount++
	if slices.Contains(t.runningPeers, call.Node) {
		call.Done(rpc.ErrBadRequest)
	} else {
		call.Done(t.callError)
	}
}

func TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip(t *testing.T) {
	const silence = 600 * time.Millisecond
	connectedPeers, manyPeers := []layout.NodeIndex{1, 2, 3}, []layout.NodeIndex{4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}
	for name, test := range map[string]struct {
		otherPeers   []layout.NodeIndex
		callError    error
		runningPeers []layout.NodeIndex
		expected     time.Duration
	}{
		"no other node":          {nil, nil, nil, silence},
		"other node stopped":     {[]layout.NodeIndex{4}, rpc.ErrUnreachable, nil, silence},
		"other nodes running":    {[]layout.NodeIndex{4, 5, 6}, rpc.ErrBadRequest, nil, 0},
		"16 other nodes stopped": {manyPeers, rpc.ErrUnreachable, nil, silence},
		"16 other nodes running": {manyPeers, rpc.ErrBadRequest, nil, 0},
		// An evenly spread sample of 8 has one of them.
		"the last 2 of 16 running": {manyPeers, rpc.ErrUnreachable, manyPeers[14:], 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var callCount int
			meter := rpc.RoundTripMeter{
				Transport:      suspectNeighborsTransport{callError: test.callError, runningPeers: test.runningPeers, callCount: &callCount},
				ConnectedPeers: slices.Values(connectedPeers), AllPeers: slices.Values(slices.Concat(connectedPeers, test.otherPeers)),
			}
			meter.GetRoundTrip()
			if expected := min(len(test.otherPeers), 8); callCount != expected {
				t.Errorf("%s: the probe has sent %d pings, expected %d", name, callCount, expected)
			}
			time.Sleep(silence)
			if actual := meter.GetRoundTrip(); actual != test.expected {
				t.Errorf("%s: roundTrip=%v, expected %v", name, actual, test.expected)
			}
		})
	}
}
