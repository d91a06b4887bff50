package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/cluster/rawsocket"
	"shardwalk/internal/testkit/faults"
)

// openIdleConnection repeats a write until its connection is kept. net/http closes one whose writing goroutine ends over 50 ms after the response.
func openIdleConnection(t *testing.T, forwarder *Forwarder) {
	var isIdle atomic.Bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(err error) { isIdle.Store(err == nil) }})
	for deadline := time.Now().Add(time.Minute); !isIdle.Load(); {
		if time.Now().After(deadline) {
			t.Fatal("no connection was kept within 1 minute")
		}
		requireNoError(t, forwarder.Forward(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodDelete, "/bucket/key", nil)))
	}
}

// probedClient is a waiting client that calls onProbe.
type probedClient struct{ onProbe func() }

func (probedClient) Observe() presence.Status {
	return presence.Status{UnconfirmedTime: maxUnconfirmedTime}
}

func (c probedClient) ProbeClient(context.Context) bool {
	c.onProbe()
	return true
}

// setPacketLoss applies loss to the packets that node receives.
func setPacketLoss(node *httptest.Server, loss faults.PacketLoss) error {
	return faults.SetPacketLoss(os.Getpid(), int(netip.MustParseAddrPort(node.Listener.Addr().String()).Port()), loss)
}

// The loss begins with the probe of the client, directly before the last byte. The kernel must give up by itself, because the proxy may be paused.
func TestEndOfAWriteIsNotRetransmittedForLong(t *testing.T) {
	for _, bodySize := range []int64{1, maxBufferedBodyBytes + 1} {
		node := newNode(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
		node.Start()
		t.Cleanup(node.CloseClientConnections)
		forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
		openIdleConnection(t, forwarder)
		lossErrors := make(chan error, 1)
		ctx := presence.NewContext(t.Context(), probedClient{func() { lossErrors <- setPacketLoss(node, faults.DropEverything) }})
		err := forwarder.Forward(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/key", bytes.NewReader(make([]byte, bodySize))))
		if lossErr := <-lossErrors; errors.Is(lossErr, faults.ErrUnsupported) {
			t.Skip(lossErr)
		} else if !errors.Is(err, syscall.ETIMEDOUT) {
			t.Errorf("bodySize=%d: expected a timeout of the connection, actual %v", bodySize, err)
		}
	}
}

// No byte of the request arrives, so only the kernel's timeout keeps it from arriving whole and late.
func TestWholeSmallWriteIsNotRetransmittedForLong(t *testing.T) {
	node := newNode(t, func(http.ResponseWriter, *http.Request) {})
	node.Start()
	t.Cleanup(node.CloseClientConnections)
	skipWithoutPacketLoss(t, node)
	forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
	openIdleConnection(t, forwarder)
	requireNoError(t, setPacketLoss(node, faults.DropEverything))
	err := forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/key", bytes.NewReader([]byte{0})))
	if !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("expected a timeout of the connection, actual %v", err)
	}
}

// Earlier bytes are retransmitted without a limit, so the last one must wait for them. The loss outlasts the client, which closes during it.
func TestStreamedWriteIsNotCompletedAfterItsEarlierBytesWereLost(t *testing.T) {
	readErrors := make(chan error, 1)
	node := newNode(t, func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); request.Method == http.MethodPut {
			readErrors <- err
		}
	})
	node.Start()
	t.Cleanup(node.CloseClientConnections)
	skipWithoutPacketLoss(t, node)
	forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
	openIdleConnection(t, forwarder)
	requireNoError(t, setPacketLoss(node, faults.DropEverything))
	client, connections := new(silentlyClosingClient), make(chan *guardedConnection, 1)
	ctx := httptrace.WithClientTrace(presence.NewContext(t.Context(), client), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		connections <- info.Conn.(*guardedConnection)
	}})
	forwardErrors := make(chan error, 1)
	go func() {
		forwardErrors <- forwarder.Forward(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/key", bytes.NewReader(make([]byte, maxBufferedBodyBytes+1))))
	}()
	// The backoff shows a retransmission. The timeout of a closed connection is zero.
	socket := (<-connections).socket
	for timeout := rawsocket.GetSendState(socket).Timeout; timeout > 0 && timeout <= maxFirstTimeout; timeout = rawsocket.GetSendState(socket).Timeout {
		time.Sleep(10 * time.Millisecond)
	}
	client.isClosed.Store(true)
	requireNoError(t, setPacketLoss(node, faults.DropNothing))
	err := <-forwardErrors
	node.CloseClientConnections()
	node.Close()
	if close(readErrors); err == nil || client.wasProbedOpen.Load() {
		t.Errorf("expected a failure and no probe during the loss, actual error %v, wasProbedOpen=%t", err, client.wasProbedOpen.Load())
	}
	if readErr, hasArrived := <-readErrors; hasArrived && readErr == nil {
		t.Error("the node received the whole of an abandoned write")
	}
}

// silentlyClosingClient has a close that only a probe shows.
type silentlyClosingClient struct{ isClosed, wasProbedOpen atomic.Bool }

func (*silentlyClosingClient) Observe() presence.Status { return presence.Status{} }

func (c *silentlyClosingClient) ProbeClient(context.Context) (isOpen bool) {
	if isOpen = !c.isClosed.Load(); isOpen {
		c.wasProbedOpen.Store(true)
	}
	return isOpen
}

func TestClosedReceiveWindowDoesNotFailAWrite(t *testing.T) {
	const bodySize = 1 << 20
	endpoint := startNode(t, func(_ http.ResponseWriter, request *http.Request) {
		time.Sleep(6 * retransmissionTimeout)
		if size, err := io.Copy(io.Discard, request.Body); size != bodySize {
			t.Errorf("the node read %d bytes, error %v", size, err)
		}
	})
	request := httptest.NewRequest(http.MethodPut, "/bucket/key", newSizedBody(bodySize, func(int) error { return nil }))
	request.ContentLength = bodySize
	requireNoError(t, newTestForwarder(t, NewTransport(nil), endpoint).Forward(httptest.NewRecorder(), request))
}

func TestSmallWriteIsRetransmittedIfItsNodeSeesTheDelay(t *testing.T) {
	for _, appliesOffset := range []bool{false, true} {
		forwarder := newTestForwarder(t, NewTransport(nil), startNode(t, func(writer http.ResponseWriter, _ *http.Request) {
			if appliesOffset {
				writer.Header().Set(presence.OffsetHeader, "applied")
			}
		}))
		var used httptrace.GotConnInfo
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { used = info }})
		// net/http may drop a connection after any request, so the writes go on until two have been reused.
		for index, reuseCount := 0, 0; reuseCount < 2; index++ {
			requireNoError(t, forwarder.Forward(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodDelete, "/bucket/key", nil)))
			if used.Reused {
				reuseCount++
				forwarder.endpoints.Close()
			}
			if actual, expected := used.Conn.(*guardedConnection).limitsRetransmission.Load(), !appliesOffset || index == 0; actual != expected {
				t.Errorf("appliesOffset=%t, write %d: expected limitsRetransmission=%t, actual %t", appliesOffset, index, expected, actual)
			}
		}
	}
}
