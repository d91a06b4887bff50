package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/testkit/knownbug"
)

// newPolledMeter returns the meter of node 1, and a function that polls it from node 0.
func newPolledMeter(t *testing.T) (peer *loadMeter, pollHasRequests func() bool) {
	network, mux := rpctest.NewNetwork(0), &rpc.Mux{Admit: func(_ rpc.MethodID, payload []byte) ([]byte, error) { return payload, nil }}
	own, peer := &loadMeter{transport: network.Attach(0, new(rpc.Mux))}, &loadMeter{node: 1}
	peer.register(mux)
	network.Attach(1, mux)
	return peer, func() bool {
		own.startPoll(1)
		time.Sleep(100 * time.Millisecond)
		load := own.summarizePolls(false, 0)
		if load.HasClients {
			t.Fatalf("expected no clients, actual %+v", load)
		}
		return load.HasRequests
	}
}

func TestSingleRequestOfAPeerCountsUntilItsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		peer, pollHasRequests := newPolledMeter(t)
		if pollHasRequests() {
			t.Error("expected HasRequests=false before the first request")
		}
		if peer.addRequest(); !pollHasRequests() {
			t.Error("expected HasRequests=true after a request")
		}
		if time.Sleep(requestTimeout); pollHasRequests() {
			t.Error("expected HasRequests=false after requestTimeout")
		}
	})
}

func TestSingleRequestOfAGatewayOutsideTheGroupCounts(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		peer, pollHasRequests := newPolledMeter(t)
		if peer.addClientCall(); !pollHasRequests() {
			violation = errors.New("expected HasRequests=true after a disk has served a client's call")
		}
	})
	knownbug.ReportOutcome(t, "refills-2", violation)
}
