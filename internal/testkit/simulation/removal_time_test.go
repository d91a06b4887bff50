package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/record"
)

// The lag is below quorum.MaxClockLag, and the same gateway has written the removed version.
func TestRemovalThroughASlowGatewayHasTheTimeOfTheSet(t *testing.T) {
	t.Parallel()
	runExpiryScript(t, topology3Plus1, true, func(s *expiryScript) {
		startTime := time.Now()
		s.machines[0].clockOffset.Store(int64(-2 * time.Minute))
		s.putVersion(scriptKey)
		s.removeVersion(scriptKey, s.putVersion(scriptKey))
		retired, err := s.getProcess(0).Walker.ScanAllSets(s.ctx, record.Key(record.SpaceRetiredID), record.Key(record.SpaceRetiredID+1), 10)
		s.requireNoError(err)
		if len(retired.Entries) != 1 {
			t.Errorf("expected 1 retired id, actual %d", len(retired.Entries))
		} else if actual := retired.Entries[0].Record.Version.WriteID.GetUnixMillis(); actual < startTime.UnixMilli() {
			t.Errorf("expected a time from %d on, actual %d", startTime.UnixMilli(), actual)
		}
	})
}
