package presence

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

type relayRecorder struct {
	requestTracker
	token string
}

func (r *relayRecorder) EnableProbeRelay(token string) { r.token = token }

// A transparent load balancer keeps the proxy's address and port.
func TestForwardedRequestWithoutTLSGetsNoRelayedProbe(t *testing.T) {
	for forwardedFor, expectedToken := range map[string]string{"": "token", "192.0.2.1": ""} {
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", http.NoBody), new(relayRecorder)
		request.Body = http.NoBody
		if request.Header.Set(ProbeRelayHeader, request.RemoteAddr+" token"); forwardedFor != "" {
			request.Header.Set("X-Forwarded-For", forwardedFor)
		}
		if acceptProbeRelay(request, http.Header{}, recorder); recorder.token != expectedToken {
			t.Errorf("forwardedFor=%q: expected the token %q, actual %q", forwardedFor, expectedToken, recorder.token)
		}
	}
}
