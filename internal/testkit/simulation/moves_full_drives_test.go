package simulation

import (
	"testing"
	"time"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"a switch waits for a full disk to heal", "TestFullDiskThatCannotHealIsMoved", []sourceEdit{
		{"store/rebalance/coordinator.go", "found.IsFull", "false"},
	}},
	{"a handoff waits for space", "TestHandoffFinishesOnDrivesThatHaveJustFilledUp", []sourceEdit{
		{"store/rebalance/copier.go", "UsesReserve = p.wasCurrent", "UsesReserve = false"},
	}},
})

func (s *moveScript) fillDrives(nodes ...int) {
	for _, node := range nodes {
		s.getProcess(node).fileSystem.isFull.Store(true)
	}
	time.Sleep(2 * time.Second)
}

// The first drive of a set to fill up gets records without their shards, and only the move can make room for those.
func TestFullDiskThatCannotHealIsMoved(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.fillDrives(1)
		runConcurrently(s.keys[:12], s.strict, func(c *client, key string) { c.putObject(key) })
		s.fillDrives(0, 2, 3)
		s.waitUntil("the disk counts as healing", func() bool { return !s.machines[1].isReady() })
		s.startFullMove()
		s.waitUntilMoved()
		s.crash(s.machines[5])
		s.readAndList(s.strict)
	})
}

// A sealed set serves no deletes and fails every listing, so its last writes must be copied even to full drives.
func TestHandoffFinishesOnDrivesThatHaveJustFilledUp(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.startFullMove()
		s.runUntilSwitch()
		s.setRules(matchAll(rpctest.Drop, tableExchangeMethod), matchAll(rpctest.Drop, diskapi.ExportState.ID))
		s.strict.putObject(s.keys[0])
		s.strict.putContent(s.keys[1], s.strict.newContentOfSize(shardFileObjectSize))
		for _, m := range s.machines[7:] {
			s.crash(m)
			s.start(m)
		}
		s.fillDrives(5, 6, 7, 8)
		s.setRules()
		s.waitUntilChildrenVote()
		s.readAndList(s.strict)
		for _, m := range s.machines {
			m.process.Load().fileSystem.isFull.Store(false)
		}
	})
}

// The new drives fill up during a copy. Clients then write one more object, and delete one that was copied.
func TestFullCopyAppliesDeletes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.strict.putContent(scriptKey, s.newContentOfSize(3<<20))
		s.startFullMove()
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		s.waitUntil("the object is copied", func() bool { return s.measureFiles(6, shardPathPart) >= 1<<20 })
		time.Sleep(time.Second)
		for _, m := range s.machines[5:] {
			s.kill(m)
		}
		s.strict.putContent(s.keys[0], s.newContentOfSize(shardFileObjectSize))
		s.strict.deleteObject(scriptKey)
		s.setRules(matchAll(rpctest.Drop, moveReportMethod), separateNodesBelow(5))
		s.startAll()
		s.fillDrives(5, 6, 7, 8)
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		time.Sleep(2 * time.Minute)
		if byteCount := s.measureFiles(6, shardPathPart); byteCount >= 1<<20 {
			s.test.Fatalf("the copy has %d bytes of shard files 2 minutes after the delete, obstacle=%q", byteCount, s.summarizeProgress().Obstacle)
		}
		for _, m := range s.machines[5:] {
			m.process.Load().fileSystem.isFull.Store(false)
		}
		s.setRules()
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}
