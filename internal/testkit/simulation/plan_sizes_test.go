package simulation

import (
	"context"
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
)

// Every disk either awaits its handoff or has foreign keys. A plan without sizes would pass any check of space.
func TestPlanDuringAHandoffHasSizes(t *testing.T) {
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		for _, key := range s.keys[:4] {
			s.strict.putContent(key, newShardFileContent())
		}
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportState.ID))
		time.Sleep(time.Second)
		plan, err := s.getProcess(0).Moves.PlanChange(context.Background(), newChange(nil, s.machines[5:9]))
		s.requireNoError(err)
		if minBytes := int64(len(newShardFileContent())); plan.MovedBytes < minBytes {
			t.Errorf("movedBytes=%d, expected at least %d", plan.MovedBytes, minBytes)
		}
		s.setRules()
		s.waitUntilMoved()
	})
}
