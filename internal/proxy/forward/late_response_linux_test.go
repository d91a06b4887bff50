package forward

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
	"shardwalk/internal/testkit/faults"
)

func TestLateResponseIsNoSilenceOfTheNextWrite(t *testing.T) {
	const lossDuration = 2 * time.Second
	node := newObservingNode(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Silence", presence.Observe(request.Context()).Silence.String())
		if request.URL.Path == "/bucket/late" {
			client, err := net.ResolveTCPAddr("tcp", request.RemoteAddr)
			if err = errors.Join(err, faults.SetPacketLoss(os.Getpid(), client.Port, faults.DropEverything)); err != nil {
				t.Error(err)
			}
			time.AfterFunc(lossDuration, func() { _ = faults.SetPacketLoss(os.Getpid(), client.Port, faults.DropNothing) }) // The write shows a failure.
		}
	})
	node.Start()
	skipWithoutPacketLoss(t, node)
	forwarder := newTestForwarder(t, NewTransport(nil), node.URL)
	isReused := false
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
	for !isReused { // net/http may drop a connection after any request.
		openIdleConnection(t, forwarder)
		requireNoError(t, forwarder.Forward(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/bucket/late", nil)))
		start, response := time.Now(), httptest.NewRecorder()
		requireNoError(t, forwarder.Forward(response, httptest.NewRequestWithContext(ctx, http.MethodDelete, "/bucket/key", nil)))
		limit := time.Since(start) + lossDuration/2
		if silence, err := time.ParseDuration(response.Header().Get("Silence")); err != nil || isReused && silence >= limit {
			t.Errorf("expected a silence below %v, actual %v, error %v", limit, silence, err)
		}
	}
}
