package forward

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/testkit/faults"
	"shardwalk/internal/testkit/slowtest"
)

// formatRequestWithExpect returns a request whose body does not wait for 100 Continue.
func formatRequestWithExpect(bodySize int) string {
	return strings.Replace(formatRequest(http.MethodPut, bodySize), "Host:", "Expect: 100-continue\r\nHost:", 1)
}

func TestRepeatedProbeLeavesBothConnectionsUsable(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		node := newObservingNode(t, func(writer http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			ctx := request.Context()
			isOpen, minSendTime := presence.ProbeClient(ctx), time.Now()
			fmt.Fprint(writer, err, isOpen, presence.RepeatProbe(ctx, minSendTime), presence.RepeatProbe(ctx, minSendTime))
		})
		start(node)
		_, client := connectRemoteClient(t, node)
		reader := bufio.NewReader(client)
		for index, request := range []string{formatRequest(http.MethodPut, 0), formatRequestWithExpect(1), formatRequestWithExpect(maxBufferedBodyBytes + 1), formatRequest(http.MethodPut, 1)} {
			_, err := io.WriteString(client, request)
			requireNoError(t, err)
			var actual []byte
			for statusCode := http.StatusContinue; statusCode == http.StatusContinue; {
				response, err := http.ReadResponse(reader, nil)
				requireNoError(t, err)
				actual, err = io.ReadAll(response.Body)
				requireNoError(t, errors.Join(err, response.Body.Close()))
				statusCode = response.StatusCode
			}
			if expected := fmt.Sprint(nil, true, true, true); string(actual) != expected {
				t.Errorf("%s, request %d: expected %q, actual %q", name, index, expected, actual)
			}
		}
	}
}

// The client has acknowledged 100 Continue, or a first probe. It then closes, and that close is lost.
func TestProbeDoesNotCountAnEarlierAcknowledgement(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct{ isProxied, isRepeated bool }{
		"100 Continue of the node": {false, false}, "100 Continue of the proxy": {true, false},
		"direct probe": {false, true}, "relayed probe": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			received, closed, results := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
			node := newObservingNode(t, func(_ http.ResponseWriter, request *http.Request) {
				ctx := request.Context()
				if _, err := io.Copy(io.Discard, request.Body); err != nil || test.isRepeated && !presence.ProbeClient(ctx) {
					t.Errorf("the read or the first probe failed: error=%v", err)
				}
				time.Sleep(500 * time.Millisecond) // The acknowledgement of 100 Continue may be delayed.
				close(received)
				select {
				case <-closed:
					results <- presence.ProbeClient(ctx) && (!test.isRepeated || presence.RepeatProbe(ctx, time.Now()))
				case <-t.Context().Done():
				}
			})
			node.Start()
			skipWithoutPacketLoss(t, node)
			server, request := node, formatRequestWithExpect(1)
			var client net.Conn
			var err error
			if test.isProxied {
				server, client = connectRemoteClient(t, node)
			} else {
				client, err = net.Dial("tcp", node.Listener.Addr().String())
				requireNoError(t, err)
			}
			if test.isRepeated {
				request = formatRequest(http.MethodPut, 1)
			}
			_, err = io.WriteString(client, request)
			requireNoError(t, err)
			select {
			case <-received:
			case <-time.After(time.Minute):
				t.Fatal("the node received no request within 1 minute")
			}
			requireNoError(t, errors.Join(setPacketLoss(server, faults.DropEverything), client.Close()))
			if close(closed); <-results {
				t.Error("the probe found a closed client open")
			}
		})
	}
}
