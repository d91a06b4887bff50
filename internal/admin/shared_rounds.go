package admin

import (
	"time"

	"golang.org/x/sync/singleflight"
)

// sharedRounds lets concurrent requests share one round of status calls.
type sharedRounds struct {
	singleFlight singleflight.Group
	// wasUnavailable describes the previous round. Rounds do not overlap.
	wasUnavailable bool
}

// runRound confirms the start of an outage with a second round, because calls also fail during a pause of this node, and directly after it.
func (s *sharedRounds) runRound(collect func() *Status) *Status {
	status := collect()
	if status.Health == HealthUnavailable && !s.wasUnavailable {
		status = collect()
	}
	s.wasUnavailable = status.Health == HealthUnavailable
	return status
}

// joinRound returns the result of a round that began at most one call's timeout before the request. An earlier one may have outlasted a
// pause of this node, and would present the state before it as a prompt answer.
func (s *sharedRounds) joinRound(collect func() *Status) *Status {
	type round struct {
		startTime time.Time
		status    *Status
	}
	for requestTime := time.Now(); ; {
		result, _, _ := s.singleFlight.Do("", func() (any, error) { return round{time.Now(), s.runRound(collect)}, nil })
		if joined := result.(round); requestTime.Sub(joined.startTime) <= statusMethod.Timeout {
			return joined.status
		}
	}
}
