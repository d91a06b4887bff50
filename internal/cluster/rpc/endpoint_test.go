package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/slowtest"
	"shardwalk/internal/tools/ports"
)

// rawMessage is its own encoding.
type rawMessage []byte

func (m *rawMessage) MarshalMsg(buffer []byte) ([]byte, error) { return append(buffer, *m...), nil }
func (m *rawMessage) Msgsize() int                             { return len(*m) }
func (m *rawMessage) UnmarshalMsg(data []byte) ([]byte, error) {
	*m = bytes.Clone(data)
	return nil, nil
}

type testMethod = Method[rawMessage, rawMessage]

var (
	echoMethod     = testMethod{ID: 1, Timeout: time.Minute}
	bulkEchoMethod = testMethod{ID: 2, Lane: LaneBulk, Timeout: time.Minute}
	failMethod     = testMethod{ID: 3, Timeout: time.Minute}
	// blockMethod echoes once the node's gate is closed.
	blockMethod = testMethod{ID: 4, Timeout: time.Minute}
	// expandMethod replies with 1 MiB.
	expandMethod = testMethod{ID: 5, Timeout: time.Minute}

	errTestClass = &Error{77, "test class"}
	testSecret   = bytes.Repeat([]byte{7}, SecretBytes)
)

type logRecorder struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (r *logRecorder) Write(line []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.text.Write(line)
}

func (r *logRecorder) containsText(text string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return strings.Contains(r.text.String(), text)
}

type testNode struct {
	*Endpoint
	gate chan struct{}
	log  logRecorder
}

func listenOn(t testing.TB, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func openListeners(t testing.TB, count int) (listeners []net.Listener, addresses []string) {
	t.Helper()
	// Tests close a listener and then expect a refusal, or listen again.
	reservation, err := ports.Reserve(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	for index := range count {
		listener := listenOn(t, fmt.Sprint("127.0.0.1:", reservation.FirstPort+index))
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	return listeners, addresses
}

func startNode(t testing.TB, config Config, listener net.Listener, options ...func(*Endpoint)) *testNode {
	t.Helper()
	node := &testNode{gate: make(chan struct{})}
	config.Logger = slog.New(slog.NewTextHandler(&node.log, nil))
	if config.Secret == nil {
		config.Secret = testSecret
	}
	var err error
	if node.Endpoint, err = NewEndpoint(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(node.Close)
	for _, apply := range options {
		apply(node.Endpoint)
	}
	mux := &Mux{}
	echoMethod.HandleInline(mux, func(request *rawMessage, respond func(*rawMessage, error)) { respond(request, nil) })
	bulkEchoMethod.Handle(mux, func(_ context.Context, request *rawMessage) (*rawMessage, error) { return request, nil })
	failMethod.Handle(mux, func(_ context.Context, request *rawMessage) (*rawMessage, error) {
		return nil, fmt.Errorf("%w: %s", errTestClass, *request)
	})
	// It outlives Close. An answer during Close could overtake the loss of the connection.
	blockMethod.Handle(mux, func(_ context.Context, request *rawMessage) (*rawMessage, error) {
		select {
		case <-node.gate:
		case <-t.Context().Done():
			return nil, t.Context().Err()
		}
		return request, nil
	})
	expandMethod.HandleInline(mux, func(_ *rawMessage, respond func(*rawMessage, error)) { respond(newPayload(1<<20), nil) })
	node.Serve(listener, mux)
	return node
}

func startCluster(t testing.TB, nodeCount int, options ...func(*Endpoint)) (nodes []*testNode) {
	t.Helper()
	listeners, addresses := openListeners(t, nodeCount)
	for index, listener := range listeners {
		nodes = append(nodes, startNode(t, Config{Node: layout.NodeIndex(index), Addresses: addresses}, listener, options...))
	}
	return nodes
}

func newPayload(size int) *rawMessage {
	payload := make(rawMessage, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int())}).Read(payload)
	return &payload
}

// startEcho returns a channel that receives the call's error, or an error if the reply differs from the request.
func startEcho(method testMethod, caller *testNode, node layout.NodeIndex, size int) <-chan error {
	request, result := newPayload(size), make(chan error, 1)
	method.Start(caller, node, request, func(reply *rawMessage, err error) {
		if err == nil && !bytes.Equal(*reply, *request) {
			err = fmt.Errorf("the reply of %d bytes differs from the request of %d bytes", len(*reply), size)
		}
		result <- err
	})
	return result
}

func expectResult(t testing.TB, result <-chan error, expected error) {
	t.Helper()
	if actual := <-result; !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func waitUntilMemoryIsReleased(t testing.TB, nodes ...*testNode) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, "all memory is refunded", func() bool {
			return node.sendBudget.usedBytes.Load() == 0 && node.serveBudget.usedBytes.Load() == 0
		})
	}
}

func TestMessagesOfEverySizeRoundTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodes := startCluster(t, 2)
	for _, size := range []int{0, 1, tlsRecordBytes - frameHeaderBytes, tlsRecordBytes, maxInlineFlushBytes, socketWriteBytes, 1<<20 + 1, MaxMessageBytes} {
		expectResult(t, startEcho(echoMethod, nodes[0], 0, size), nil)
		expectResult(t, startEcho(bulkEchoMethod, nodes[0], 1, size), nil)
	}
	expectResult(t, startEcho(echoMethod, nodes[0], 1, MaxMessageBytes+1), ErrBadRequest)
	waitUntilMemoryIsReleased(t, nodes...)
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, batchDelay := range []time.Duration{0, minBatchDelay} {
		nodes := startCluster(t, 4, func(e *Endpoint) {
			e.batcher.delay.Store(int64(batchDelay))
			e.batcher.lastAdjustTime = time.Hour
		})
		var group sync.WaitGroup
		for callerIndex := range 32 {
			group.Go(func() {
				for range 200 {
					method := []testMethod{echoMethod, bulkEchoMethod}[rand.IntN(2)]
					if err := <-startEcho(method, nodes[callerIndex%4], layout.NodeIndex(rand.IntN(4)), rand.IntN(1<<rand.IntN(19))); err != nil {
						t.Errorf("batchDelay=%s: %v", batchDelay, err)
					}
				}
			})
		}
		group.Wait()
		waitUntilMemoryIsReleased(t, nodes...)
		for _, node := range nodes {
			node.batcher.delay.Store(0)
		}
	}
}

func TestErrorsKeepTheirClassAndText(t *testing.T) {
	nodes := startCluster(t, 2)
	for node := range layout.NodeIndex(2) {
		request := rawMessage("detail")
		if _, err := failMethod.Call(t.Context(), nodes[0], node, &request); !errors.Is(err, errTestClass) || err.Error() != "test class: detail" {
			t.Errorf("node=%d: expected the handler's error, actual %v", node, err)
		}
		expectResult(t, startEcho(testMethod{ID: 999}, nodes[0], node, 1), ErrBadRequest)
	}
	expectResult(t, startEcho(echoMethod, nodes[0], 2, 1), ErrBadRequest)
}

func TestCallTimesOutAndItsLateReplyIsIgnored(t *testing.T) {
	nodes := startCluster(t, 2)
	shortMethod := blockMethod
	shortMethod.Timeout = 30 * time.Millisecond
	for index, node := range nodes {
		result := startEcho(shortMethod, nodes[0], layout.NodeIndex(index), 10)
		expectResult(t, result, ErrTimeout)
		close(node.gate)
		waitUntilMemoryIsReleased(t, node)
		expectResult(t, startEcho(echoMethod, nodes[0], layout.NodeIndex(index), 10), nil)
		if len(result) != 0 {
			t.Errorf("node=%d: the call completed twice", index)
		}
	}
}

func TestCloseFailsPendingAndLaterCalls(t *testing.T) {
	nodes := startCluster(t, 2)
	local, remote := startEcho(blockMethod, nodes[0], 0, 1), startEcho(blockMethod, nodes[0], 1, 1)
	nodes[0].Close()
	for _, result := range []<-chan error{local, remote, startEcho(echoMethod, nodes[0], 0, 1), startEcho(echoMethod, nodes[0], 1, 1)} {
		expectResult(t, result, ErrUnreachable)
	}
}

func TestConnectionsOpenOnDemandAndServeBothDirections(t *testing.T) {
	nodes := startCluster(t, 3)
	if nodes[0].IsSuspect(2) {
		t.Error("a node that was never contacted is suspect")
	}
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), nil)
	waitUntil(t, "node 1 adopts the connection", func() bool { return nodes[1].getPeer(0).routes[LaneControl].Load() != nil })
	expectResult(t, startEcho(echoMethod, nodes[1], 0, 1), nil)
	for index, expected := range []int{1, 1, 0} {
		if actual := len(nodes[index].listConnections()); actual != expected {
			t.Errorf("node=%d: expected %d connections, actual %d", index, expected, actual)
		}
		waitUntil(t, "the idle node has no timer", func() bool { return !nodes[index].monitor.isScheduled.Load() })
	}
}

func TestForeignPeersAreRefused(t *testing.T) {
	testCases := map[string]struct {
		calleeConfig Config
		expectedLog  string
	}{
		"other cluster": {Config{Node: 1, Secret: make([]byte, SecretBytes)}, "node 1 of another cluster"},
		"other layout":  {Config{Node: 1, LayoutChecksum: "1f"}, "belongs to another cluster"},
		"wrong index":   {Config{Node: 2}, "it is node 2, expected node 1"},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			listeners, addresses := openListeners(t, 3)
			caller := startNode(t, Config{Addresses: addresses}, listeners[0])
			testCase.calleeConfig.Addresses = addresses
			callee := startNode(t, testCase.calleeConfig, listeners[1])
			expectResult(t, startEcho(echoMethod, caller, 1, 1), ErrUnreachable)
			if !caller.log.containsText(testCase.expectedLog) {
				t.Errorf("the caller's log lacks %q", testCase.expectedLog)
			}
			waitUntil(t, "the callee logs the refusal", func() bool { return callee.log.containsText("RPC handshake refused") })
		})
	}
}

func TestServerVerifiesTheCallersCertificate(t *testing.T) {
	foreignIdentity, err := newIdentity(make([]byte, SecretBytes), peerIdentity{})
	if err != nil {
		t.Fatal(err)
	}
	nodes := startCluster(t, 2)
	nodes[0].identity.certificate = foreignIdentity.certificate
	expectResult(t, startEcho(echoMethod, nodes[0], 1, 1), ErrUnreachable)
	waitUntil(t, "the callee logs the cause", func() bool { return nodes[1].log.containsText("node 0 of another cluster") })
}

func TestNewEndpointRejectsBadConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"out of range": {Node: 1, Addresses: []string{""}, Secret: testSecret},
		"has 3 bytes":  {Addresses: []string{""}, Secret: []byte("abc")},
	} {
		if _, err := NewEndpoint(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error containing %q, actual %v", expected, err)
		}
	}
}
