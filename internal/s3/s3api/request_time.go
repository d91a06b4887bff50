package s3api

import "time"

const (
	// requestTimeHeader holds the seconds for which a load balancer has buffered a request. It needs no signature,
	// because it only dates the request's own object, as a slow upload would.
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
