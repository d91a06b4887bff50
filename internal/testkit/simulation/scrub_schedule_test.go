package simulation

import (
	"testing"
	"time"
)

// A scrub ends while the clock is a year ahead. The node then restarts more often than it scrubs.
func TestScrubsContinueAfterAFutureDateIsCorrected(t *testing.T) {
	t.Parallel()
	scenario := newQuietScenario(topology3Plus1)
	scenario.settings.Maintenance.ScrubInterval = 30 * time.Second
	runScript(t, scenario, func(s *script) {
		getLastScrub := func() time.Time { return s.getHealer(0).GetStatus()[0].Scrub.LastFinished }
		s.machines[0].clockOffset.Store(int64(365 * day))
		s.waitUntil("a scrub has a future date", func() bool { return getLastScrub().After(time.Now()) })
		s.machines[0].clockOffset.Store(0)
		for range 3 {
			s.crash(s.machines[0])
			s.startAll()
			time.Sleep(20 * time.Second)
		}
		if age := time.Since(getLastScrub()); age < 0 || age > time.Minute {
			s.test.Errorf("expected a scrub within the last minute, actual age=%v", age)
		}
	})
}
