package forward

import (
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

// gatedListener accepts nothing until resumed is closed, like a paused node.
type gatedListener struct {
	net.Listener
	resumed chan struct{}
}

func (l gatedListener) Accept() (net.Conn, error) {
	<-l.resumed
	return l.Listener.Accept()
}

// The proxy is paused after it has admitted the last byte, and again after it has passed it to the kernel.
func TestPausedNodeSeesADelayOfTheLastByte(t *testing.T) {
	const pauseDuration = 4 * presence.SilenceLimit
	resumed, handled := make(chan struct{}), make(chan struct{})
	var silence time.Duration
	node := newNode(t, presence.TrackRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		silence = presence.Observe(request.Context()).Silence
		close(handled)
	})).ServeHTTP)
	node.Listener = gatedListener{rawsocket.Listener{Listener: node.Listener}, resumed}
	node.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return presence.NewContext(ctx, connection.(presence.Observer))
	}
	node.Start()
	ctx := presence.NewContext(t.Context(), &countingObserver{observe: func(callNumber int32) presence.Status {
		switch callNumber {
		case 2:
			time.Sleep(pauseDuration)
		case 3:
			time.Sleep(presence.SilenceLimit) // The kernel sends a corked byte after 200 ms.
			close(resumed)
			<-handled
		}
		return presence.Status{}
	}})
	_ = newTestForwarder(t, NewTransport(nil), node.URL).Forward(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodDelete, "/bucket/key", nil))
	if <-handled; silence < pauseDuration {
		t.Errorf("expected a silence of at least %v, actual %v", pauseDuration, silence)
	}
}
