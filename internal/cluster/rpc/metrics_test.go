package rpc

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestServedCallsAreCountedByMethod(t *testing.T) {
	const payloadSize = 1000
	nodes := startCluster(t, 2)
	for _, method := range []testMethod{echoMethod, echoMethod, bulkEchoMethod} {
		expectResult(t, startEcho(method, nodes[0], 1, payloadSize), nil)
	}
	expectResult(t, startEcho(echoMethod, nodes[1], 1, payloadSize), nil) // A local call does not count.
	served := nodes[1].metrics
	for label, expected := range map[string]float64{"1": 2, "2": 1} {
		if actual := testutil.ToFloat64(served.servedCalls.vector.WithLabelValues(label)); actual != expected {
			t.Errorf("method=%s: expected %v calls, actual %v", label, expected, actual)
		}
		if actual := testutil.ToFloat64(served.replyBytes.vector.WithLabelValues(label)); actual != expected*(payloadSize+frameHeaderBytes) {
			t.Errorf("method=%s: expected the bytes of %v replies, actual %v", label, expected, actual)
		}
	}
	if actual := testutil.ToFloat64(served.handshakes); actual != 2 {
		t.Errorf("expected one handshake for each of 2 lanes, actual %v", actual)
	}
}
