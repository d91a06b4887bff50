package s3api

import (
	"net"
	"slices"
	"time"
)

const (
	// requestTimeHeader holds the seconds for which a load balancer has buffered a request. It has no signature.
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

// getTrustedRequestTime returns zero unless r is an upload from Options.TrustedLoadBalancers. Any other peer could use
// requestTimeHeader to extend an expired signature or to backdate an object. A client can make a load balancer hold any
// request by sending a body slowly, and would so choose a later moment for a read, a copy or a delete.
func (h *Handler) getTrustedRequestTime(r *request) time.Duration {
	seconds := r.http.Header.Get(requestTimeHeader)
	if seconds == "" || !r.operation.isUpload() {
		return 0
	}
	host, _, _ := net.SplitHostPort(r.http.RemoteAddr) // A failure leaves no address.
	peer := net.ParseIP(host)
	if peer == nil || !slices.ContainsFunc(h.options.TrustedLoadBalancers, func(trusted string) bool { return peer.Equal(net.ParseIP(trusted)) }) {
		return 0
	}
	return parseRequestTime(seconds)
}
