package rawsocket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"shardwalk/internal/cluster/presence"
)

// The header arrives at once, and the body after a partition, in several reads.
func TestRetransmittedBodyDoesNotEndTheSilenceOfABufferedWrite(t *testing.T) {
	t.Parallel()
	client, server := openLoopbackPair(t)
	transferByte(t, client, server, 0)
	request, response := httptest.NewRequestWithContext(presence.NewContext(t.Context(), server), http.MethodPut, "/bucket/key", nil), httptest.NewRecorder()
	request.Header.Set(presence.SilenceHeader, "0")
	request.Header.Set(presence.OffsetHeader, request.RemoteAddr+" 0")
	presence.TrackRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		time.Sleep(presence.SilenceLimit)
		for range 3 {
			transferByte(t, client, server, 0)
		}
		if silence := server.Observe().Silence; silence < presence.SilenceLimit {
			t.Errorf("expected a silence of at least %v, actual %v", presence.SilenceLimit, silence)
		}
	})).ServeHTTP(response, request)
	if response.Header().Get(presence.OffsetHeader) == "" {
		t.Error("the response does not report that the offset applied")
	}
}

// A proxy does not limit the retransmission of such a write, so it may have any age.
func TestBufferedWriteAfterARetransmittedHandshakeCountsAsDelayed(t *testing.T) {
	client, server := openLoopbackPair(t)
	server.probe.confirmedTime = time.Time{}
	transferByte(t, client, server, 0)
	request := httptest.NewRequestWithContext(presence.NewContext(t.Context(), server), http.MethodPut, "/bucket/key", nil)
	request.Header.Set(presence.SilenceHeader, "0")
	request.Header.Set(presence.OffsetHeader, request.RemoteAddr+" 0")
	presence.TrackRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if silence := server.Observe().Silence; silence < time.Minute {
			t.Errorf("expected a silence of at least a minute, actual %v", silence)
		}
	})).ServeHTTP(httptest.NewRecorder(), request)
}
