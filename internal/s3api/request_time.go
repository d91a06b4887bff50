package s3api

import (
	"net"
	"net/http"
	"slices"
	"time"
)

const (
	// requestTimeHeader holds the seconds for which a load balancer has buffered a request. It has no signature.
	// From any peer it dates the request's own object, as a slow upload would.
	requestTimeHeader = "X-Shardwalk-Request-Time"
	maxRequestTime    = 24 * time.Hour
)

// parseRequestTime returns zero for a malformed value.
func parseRequestTime(seconds string) time.Duration {
	if seconds == "" {
		return 0
	}
	duration, _ := time.ParseDuration(seconds + "s")
	return min(max(duration, 0), maxRequestTime)
}

// getTrustedRequestTime returns zero unless request comes from Options.TrustedLoadBalancers. Any other peer could use
// requestTimeHeader to extend an expired signature.
func (h *Handler) getTrustedRequestTime(request *http.Request) time.Duration {
	seconds := request.Header.Get(requestTimeHeader)
	if seconds == "" {
		return 0
	}
	host, _, _ := net.SplitHostPort(request.RemoteAddr) // A failure leaves no address.
	peer := net.ParseIP(host)
	if peer == nil || !slices.ContainsFunc(h.options.TrustedLoadBalancers, func(trusted string) bool { return peer.Equal(net.ParseIP(trusted)) }) {
		return 0
	}
	return parseRequestTime(seconds)
}
