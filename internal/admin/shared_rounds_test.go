package admin

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestJoinsOnlyARecentRound(t *testing.T) {
	for delay, expected := range map[time.Duration]Health{time.Second: HealthOK, 11 * time.Second: HealthUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			var rounds sharedRounds
			go rounds.joinRound(func() *Status {
				time.Sleep(delay + time.Millisecond)
				return &Status{Health: HealthOK}
			})
			time.Sleep(delay)
			if actual := rounds.joinRound(func() *Status { return &Status{Health: HealthUnavailable} }).Health; actual != expected {
				t.Errorf("%v after the start of a round: expected %s, actual %s", delay, expected, actual)
			}
		})
	}
}

func TestOnlyTheStartOfAnOutageIsConfirmed(t *testing.T) {
	var rounds sharedRounds
	remaining := []Health{HealthUnavailable, HealthOK, HealthUnavailable, HealthUnavailable, HealthUnavailable, HealthDegraded}
	collect := func() *Status {
		status := &Status{Health: remaining[0]}
		remaining = remaining[1:]
		return status
	}
	for index, expected := range []Health{HealthOK, HealthUnavailable, HealthUnavailable, HealthDegraded} {
		if actual := rounds.joinRound(collect).Health; actual != expected {
			t.Errorf("request %d: expected %s, actual %s", index, expected, actual)
		}
	}
}
