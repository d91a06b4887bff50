package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

// Every disk either awaits its handoff or has out-of-range keys. A plan without sizes would pass any check of space.
func TestPlanDuringAHandoffHasSizes(t *testing.T) {
	t.Parallel()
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

// measurePlannedBytes returns the stored bytes according to a plan, which must say whether that is an upper bound.
func (s *moveScript) measurePlannedBytes(t *testing.T, isUpperBound bool) (byteCount int64) {
	plan, err := s.getProcess(0).Moves.PlanChange(context.Background(), newChange(nil, nil))
	s.requireNoError(err)
	if plan.IsUpperBound != isUpperBound || plan.Table.IsPlannedUpperBound != isUpperBound {
		t.Errorf("the plan has IsUpperBound=%t and its table %t, expected %t", plan.IsUpperBound, plan.Table.IsPlannedUpperBound, isUpperBound)
	}
	for _, drive := range plan.Drives {
		byteCount += drive.BytesBefore
	}
	return byteCount
}

// A replaced disk has all records long before it has their shards.
func TestPlanIgnoresTheSizeOfAHealingDisk(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		for number := range 64 {
			s.strict.putContent(fmt.Sprint("large", number), newShardFileContent())
		}
		expectedBytes := s.measurePlannedBytes(t, false)
		s.setRules(matchAll(rpctest.Hold, diskapi.ReadSegment.ID))
		s.replaceDisk(3, nil)
		time.Sleep(5 * time.Second)
		if actualBytes := s.measurePlannedBytes(t, false); actualBytes < expectedBytes*95/100 {
			t.Errorf("plannedBytes=%d, expected about %d", actualBytes, expectedBytes)
		}
		s.setRules()
		s.waitUntilReady(s.machines...)
	})
}

// The handoff has ended, the copies are down, and the pause keeps the out-of-range keys on all other disks.
func TestPlanHasSizesWhileEveryReachableDiskHasOutOfRangeKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		for number := range 64 {
			s.strict.putContent(fmt.Sprint("large", number), newShardFileContent())
		}
		expectedBytes := s.measurePlannedBytes(t, false)
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportRecords.ID))
		s.startSplit()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Hold, diskapi.ExportState.ID))
		s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), true))
		s.setRules()
		s.waitUntil("the handoff has ended", func() bool { return len(s.observeTable().Handoffs) == 0 })
		time.Sleep(time.Second)
		s.crashMachines(s.machines[5:9]...)
		if actualBytes := s.measurePlannedBytes(t, true); actualBytes < expectedBytes || actualBytes > 2*expectedBytes {
			t.Errorf("plannedBytes=%d, expected 1 to 2 times %d", actualBytes, expectedBytes)
		}
		s.startAll()
		s.waitUntilReady(s.machines...)
		s.requireNoError(s.getProcess(0).Moves.SetPaused(context.Background(), false))
		s.waitUntilMoved()
	})
}

// The disks measure their drives only periodically, and a move frees its space just before "cluster wait" returns.
func TestPlanSeesSpaceThatWasJustFreed(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		setAvailableBytes := func(byteCount uint64) {
			for _, m := range s.machines {
				m.storage.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: byteCount})
			}
		}
		s.strict.putContent(s.keys[0], newShardFileContent())
		setAvailableBytes(128 << 20)
		time.Sleep(time.Second)
		setAvailableBytes(1 << 29)
		if plan, err := s.getProcess(0).Moves.PlanChange(context.Background(), newChange(s.machines[5:9], nil)); err != nil || plan.SpaceShortage != "" {
			t.Errorf("expected a plan without a shortage, actual plan %+v, error %v", plan, err)
		}
	})
}
