package forward

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
)

// countingObserver passes the number of each call to observe. For a small write, call 2 admits the last byte and call 3 releases it.
type countingObserver struct {
	callCount atomic.Int32
	observe   func(callNumber int32) presence.Status
}

func (o *countingObserver) Observe() presence.Status { return o.observe(o.callCount.Add(1)) }

// forwardSmallWrite returns once the node has ended. It closes arrived if the node receives the whole request.
func forwardSmallWrite(t *testing.T, start func(*httptest.Server), body string, arrived chan struct{}, observe func(int32) presence.Status) error {
	node := newNode(t, func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			close(arrived)
		}
	})
	start(node)
	defer node.Close()
	forwarder := newTestForwarder(t, NewTransport(node.Client().Transport.(*http.Transport).TLSClientConfig), node.URL)
	ctx := presence.NewContext(t.Context(), &countingObserver{observe: observe})
	return forwarder.Forward(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodDelete, "/bucket/key", strings.NewReader(body)))
}

// Neither a paused node nor one behind a load balancer can see a pause before the last byte.
func TestPauseAfterTheCheckCannotDelayTheLastByte(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		for _, body := range []string{"", "body"} {
			t.Run(name+"/"+body+"/the client closes during the pause", func(t *testing.T) {
				t.Parallel()
				const minCorkTime = 150 * time.Millisecond
				arrived, checkTimes := make(chan struct{}), make(chan time.Time, 1)
				err := forwardSmallWrite(t, start, body, arrived, func(callNumber int32) presence.Status {
					if callNumber == 2 {
						checkTimes <- time.Now()
					}
					return presence.Status{IsClosed: callNumber > 2}
				})
				select {
				case <-arrived:
					if time.Since(<-checkTimes) < minCorkTime { // Otherwise the test itself was paused, and the kernel's timer fired.
						t.Errorf("the node received the abandoned write, error=%v", err)
					}
				default:
				}
			})
			t.Run(name+"/"+body+"/the kernel sends during the pause", func(t *testing.T) {
				t.Parallel()
				arrived := make(chan struct{})
				requireNoError(t, forwardSmallWrite(t, start, body, arrived, func(callNumber int32) presence.Status {
					if callNumber == 3 {
						select {
						case <-arrived:
						case <-time.After(time.Minute):
							t.Error("the last byte waits for the paused proxy")
						}
					}
					return presence.Status{}
				}))
			})
		}
	}
}
