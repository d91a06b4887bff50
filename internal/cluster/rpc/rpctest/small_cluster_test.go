package rpctest_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

type allSuspectTransport struct{ rpc.Transport }

func (allSuspectTransport) IsSuspect(layout.NodeIndex) bool { return true }

func TestSilenceOfAWholeSmallClusterRaisesTheRoundTrip(t *testing.T) {
	const silence = 600 * time.Millisecond
	for peerCount, expected := range map[int]time.Duration{3: silence, 15: 0} {
		synctest.Test(t, func(t *testing.T) {
			meter := rpc.RoundTripMeter{
				Transport: allSuspectTransport{}, ConnectedPeers: slices.Values([]layout.NodeIndex{1, 2, 3}), CountPeers: func() int { return peerCount },
			}
			meter.GetRoundTrip()
			time.Sleep(silence)
			if actual := meter.GetRoundTrip(); actual != expected {
				t.Errorf("peerCount=%d: roundTrip=%v, expected %v", peerCount, actual, expected)
			}
		})
	}
}
