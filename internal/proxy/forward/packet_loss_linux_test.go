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
