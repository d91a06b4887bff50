package timing

import "time"

// The bounds of ComputeRetryDelay.
const (
	MinRetryDelay = 5 * time.Millisecond
	MaxRetryDelay = 250 * time.Millisecond
)

// ComputeRetryDelay returns a tenth of the time for which a step has failed, within MinRetryDelay and MaxRetryDelay.
func ComputeRetryDelay(failingSince time.Time) time.Duration {
	return min(max(time.Since(failingSince)/10, MinRetryDelay), MaxRetryDelay)
}
