package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/cluster/rawsocket"
)

// After an ordinary close, the kernel would keep retransmitting the request.
func TestAbandonedWriteResetsItsConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	readErrors := make(chan error, 1)
	endpoint := startNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if cancel(); err == nil {
			defer connection.Close()
			_, err = connection.Read(make([]byte, 1))
		}
		readErrors <- err
	})
	request := httptest.NewRequestWithContext(ctx, http.MethodDelete, "/bucket/key", nil)
	forwardErr := newTestForwarder(t, NewTransport(nil), endpoint).Forward(httptest.NewRecorder(), request)
	if err := <-readErrors; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("expected a reset, actual %v; error of Forward: %v", err, forwardErr)
	}
}

// closedClient has closed its socket, which only a probe shows.
type closedClient struct{ unconfirmedTime time.Duration }

func (c closedClient) Observe() presence.Status {
	return presence.Status{UnconfirmedTime: c.unconfirmedTime}
}

func (closedClient) ProbeClient(context.Context) bool { return false }

func TestDelayedWriteIsProbedOrReportedAsSilent(t *testing.T) {
	for _, test := range []struct {
		bodySize        int
		unconfirmedTime time.Duration
		isForwarded     bool
	}{{0, maxUnconfirmedTime, false}, {maxBufferedBodyBytes + 1, 0, false}, {1, maxUnconfirmedTime / 2, true}} {
		silences := make(chan string, 1)
		node := newNode(t, func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); err == nil {
				silences <- request.Header.Get(presence.SilenceHeader)
			}
		})
		node.Start()
		forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = forwarder.Forward(writer, request.WithContext(presence.NewContext(request.Context(), closedClient{test.unconfirmedTime})))
		}))
		_, _, err := exchangeText(t, proxy, formatRequest(http.MethodPut, test.bodySize))
		proxy.Close()
		node.Close()
		requireNoError(t, err)
		close(silences)
		if silence, isForwarded := <-silences; isForwarded != test.isForwarded || isForwarded && silence != strconv.FormatInt(test.unconfirmedTime.Milliseconds(), 10) {
			t.Errorf("%+v: actual isForwarded=%t with a silence of %q ms", test, isForwarded, silence)
		}
	}
}

// pausedListener reads nothing from its first connection until resumed is closed. Health checks use later ones.
type pausedListener struct {
	rawsocket.Listener
	resumed chan struct{}
}

type pausedConnection struct {
	*rawsocket.Connection
	resumed chan struct{}
}

func (l *pausedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil && l.resumed != nil {
		connection, l.resumed = pausedConnection{connection.(*rawsocket.Connection), l.resumed}, nil
	}
	return connection, err
}

func (c pausedConnection) Read(buffer []byte) (int, error) {
	<-c.resumed
	return c.Connection.Read(buffer)
}

const proxyPauseDuration = 3 * presence.SilenceLimit

// measureSilenceAfterPauses pauses the proxy after it has admitted the last byte, in its call admittingCall of Observe, and
// again after it has passed that byte to the kernel. It returns the silence that a node sees which was paused meanwhile.
func measureSilenceAfterPauses(t *testing.T, bodySize int, admittingCall int32) (silence time.Duration) {
	resumed, handled := make(chan struct{}), make(chan struct{})
	node := newNode(t, presence.TrackRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		silence = presence.Observe(request.Context()).Silence
		close(handled)
	})).ServeHTTP)
	node.Listener = &pausedListener{rawsocket.Listener{Listener: node.Listener}, resumed}
	node.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return presence.NewContext(ctx, connection.(presence.Observer))
	}
	node.Start()
	observer := &countingObserver{observe: func(callNumber int32) presence.Status {
		switch callNumber {
		case admittingCall:
			time.Sleep(proxyPauseDuration)
		case admittingCall + 1:
			time.Sleep(presence.SilenceLimit) // The kernel sends a corked byte after 200 ms.
			close(resumed)
			<-handled
		}
		return presence.Status{}
	}}
	forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
	request := httptest.NewRequestWithContext(presence.NewContext(t.Context(), observer), http.MethodDelete, "/bucket/key", bytes.NewReader(make([]byte, bodySize)))
	requireNoError(t, forwarder.Forward(httptest.NewRecorder(), request))
	<-handled
	return silence
}

func TestPausedNodeSeesADelayOfTheLastByte(t *testing.T) {
	if silence := measureSilenceAfterPauses(t, 0, 2); silence < proxyPauseDuration {
		t.Errorf("expected a silence of at least %v, actual %v", proxyPauseDuration, silence)
	}
	t.Run("streamed body", func(t *testing.T) {
		// Calls 2 to 5 are for the header, and for the body before its last byte.
		if silence := measureSilenceAfterPauses(t, maxBufferedBodyBytes+1, 6); silence < proxyPauseDuration {
			t.Errorf("the node saw a silence of %v after a delay of %v", silence, proxyPauseDuration)
		}
	})
}
