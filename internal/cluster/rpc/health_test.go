package rpc

import (
	"errors"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/slowtest"
)

func TestKilledPeerFailsCallsAndIsRedialled(t *testing.T) {
	listeners, addresses := openListeners(t, 2)
	caller := startNode(t, Config{Addresses: addresses}, listeners[0])
	callee := startNode(t, Config{Node: 1, Addresses: addresses}, listeners[1])
	pending := startEcho(blockMethod, caller, 1, 1)
	expectResult(t, startEcho(echoMethod, caller, 1, 1), nil)
	callee.Close()
	expectResult(t, pending, ErrUnreachable)
	expectResult(t, startEcho(echoMethod, caller, 1, 1), ErrUnreachable)
	if !caller.IsSuspect(1) {
		t.Error("the peer that refuses connections is not suspect")
	}

	startNode(t, Config{Node: 1, Addresses: addresses}, listenOn(t, addresses[1]))
	waitUntil(t, "a probe reaches the restarted peer", func() bool { return !caller.IsSuspect(1) && caller.getPeer(1).suspectUntil.Load() == 0 })
	expectResult(t, startEcho(echoMethod, caller, 1, 1), nil)
}

func TestConnectionClosedByALivePeerFailsNoLaterCall(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodes := startCluster(t, 2)
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)
	closeAtPeer := func() {
		nodes[1].listConnections()[0].fail(errSilent)
		time.Sleep(10 * time.Millisecond)
	}
	closeAtPeer()
	waitUntil(t, "the reader notices", func() bool { return len(nodes[0].listConnections()) == 0 })
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)

	// The reader is now stopped in a callback, as if the process were paused, and does not notice.
	isReaderStopped, resumeReader := make(chan struct{}), make(chan struct{})
	defer close(resumeReader)
	echoMethod.Start(nodes[0], 1, newPayload(1), func(*rawMessage, error) {
		close(isReaderStopped)
		<-resumeReader
	})
	<-isReaderStopped
	closeAtPeer()
	time.Sleep(time.Second)
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)
	if nodes[0].IsSuspect(1) {
		t.Error("the live peer is suspect")
	}
}

func TestRoundTripIsMeasuredOnOpenConnections(t *testing.T) {
	nodes := startCluster(t, minConnectedPeers+2)
	for node := range layout.NodeIndex(minConnectedPeers) {
		expectResult(t, startEcho(echoMethod, nodes[0], 1+node, 1), nil)
	}
	waitUntil(t, "pings are answered", func() bool {
		nodes[0].GetRoundTrip()
		return nodes[0].roundTrips.getMeasured() > 0
	})
	if count := len(nodes[0].listConnections()); count != minConnectedPeers {
		t.Errorf("connectionCount=%d, expected the %d that calls have opened", count, minConnectedPeers)
	}
}

func TestOneWayPartitionMakesThePeerSuspectUntilItEnds(t *testing.T) {
	for deafIndex := range 2 {
		nodes := startCluster(t, 2)
		expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)
		nodes[deafIndex].SetPartitioned([]layout.NodeIndex{layout.NodeIndex(1 - deafIndex)})
		pending := startEcho(echoMethod, nodes[0], 1, 1)
		waitUntil(t, "the peer is suspect", func() bool { return nodes[0].IsSuspect(1) })
		if len(pending) != 0 {
			t.Fatalf("the call completed across the partition: %v", <-pending)
		}
		nodes[deafIndex].SetPartitioned(nil)
		expectResult(t, pending, nil)
		waitUntil(t, "suspicion ends", func() bool { return !nodes[0].IsSuspect(1) })
	}
}

func TestSilentConnectionIsClosed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Nothing accepts from the second listener, as with a paused process.
	listeners, addresses := openListeners(t, 2)
	caller := startNode(t, Config{Addresses: addresses}, listeners[0])
	expectResult(t, startEcho(echoMethod, caller, 1, 1), ErrUnreachable)
	if !caller.IsSuspect(1) {
		t.Error("the silent peer is not suspect")
	}
	startNode(t, Config{Node: 1, Addresses: addresses}, listeners[1])
	waitUntil(t, "the resumed peer answers", func() bool { return !caller.IsSuspect(1) && <-startEcho(echoMethod, caller, 1, 1) == nil })
}

func TestSlowHandlerOutlivesTheSilenceLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	nodes := startCluster(t, 2)
	pending := startEcho(blockMethod, nodes[0], 1, 1)
	time.Sleep(closeCheckCount*checkInterval + time.Second)
	close(nodes[1].gate)
	expectResult(t, pending, nil)
}

func setSmallLimits(e *Endpoint) {
	limits := memoryLimits{connectionBytes: 8 << 20, totalBytes: 16 << 20, reservedBytes: 4 << 10}
	e.sendBudget.memoryLimits, e.serveBudget.memoryLimits = limits, limits
}

// countResults fails the test if a call ends with an error of another class than expected.
func countResults(t *testing.T, results []<-chan error, expected error) (successCount, failureCount int) {
	t.Helper()
	for _, result := range results {
		switch err := <-result; {
		case err == nil:
			successCount++
		case errors.Is(err, expected):
			failureCount++
		default:
			t.Fatalf("expected success or %v, actual %v", expected, err)
		}
	}
	return successCount, failureCount
}

func TestStalledPeerNeitherBlocksStartNorStarvesOthers(t *testing.T) {
	nodes := startCluster(t, 3, func(e *Endpoint) {
		if e.node == 0 {
			setSmallLimits(e)
		}
	})
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)
	nodes[1].SetPartitioned([]layout.NodeIndex{0})
	var results []<-chan error
	for range 1000 {
		results = append(results, startEcho(echoMethod, nodes[0], 1, 40<<10))
	}
	if usedBytes := nodes[0].sendBudget.usedBytes.Load(); usedBytes > 9<<20 {
		t.Errorf("the send queue holds %d bytes, above its limit", usedBytes)
	}
	expectResult(t, startEcho(echoMethod, nodes[0], 2, 1<<20), nil)
	nodes[1].SetPartitioned(nil)
	if successCount, failureCount := countResults(t, results, ErrOverloaded); successCount == 0 || failureCount == 0 {
		t.Errorf("expected both outcomes: successCount=%d failureCount=%d", successCount, failureCount)
	}
	waitUntilMemoryIsReleased(t, nodes...)
}

func TestServerRefusesCallsBeyondItsMemoryLimit(t *testing.T) {
	nodes := startCluster(t, 2, func(e *Endpoint) {
		if e.node == 1 {
			e.serveBudget.connectionBytes = 1 << 20
		}
	})
	var results []<-chan error
	for range 20 {
		results = append(results, startEcho(blockMethod, nodes[0], 1, 100<<10))
	}
	expectResult(t, results[19], ErrOverloaded)
	close(nodes[1].gate)
	if successCount, _ := countResults(t, results[:19], ErrOverloaded); successCount != 11 {
		t.Errorf("expected 11 admitted calls, actual %d", successCount)
	}
	waitUntilMemoryIsReleased(t, nodes...)
}

func TestRepliesToAStalledCallerAreBounded(t *testing.T) {
	nodes := startCluster(t, 2, setSmallLimits)
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)
	nodes[0].SetPartitioned([]layout.NodeIndex{1})
	var results []<-chan error
	for range 60 {
		result := make(chan error, 1)
		expandMethod.Start(nodes[0], 1, newPayload(1), func(_ *rawMessage, err error) { result <- err })
		results = append(results, result)
	}
	waitUntil(t, "the queue of replies is full", func() bool { return nodes[1].sendBudget.usedBytes.Load() > 8<<20 })
	if usedBytes := nodes[1].sendBudget.usedBytes.Load(); usedBytes > 16<<20 {
		t.Errorf("the send queue holds %d bytes, above its limit", usedBytes)
	}
	nodes[0].SetPartitioned(nil)
	if successCount, failureCount := countResults(t, results, ErrUnreachable); successCount == 0 || failureCount == 0 {
		t.Errorf("expected both outcomes: successCount=%d failureCount=%d", successCount, failureCount)
	}
	waitUntilMemoryIsReleased(t, nodes...)
}
