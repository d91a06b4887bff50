package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
)

func TestAddedNodeMayHaveManyDrives(t *testing.T) {
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		added := s.machines[5]
		s.crash(added)
		for index := 1; index < 20; index++ {
			added.paths = append(added.paths, fmt.Sprint("/disk", index))
		}
		s.emptyDisks(added)
		s.start(added)
		s.changeNodes([]*machine{added}, s.machines[:1])
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}

// Node 5 has room for one copy of the disk of node 0, which dies when that copy is nearly finished.
func TestPlanCountsReplacedCopiesAsFreeSpace(t *testing.T) {
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		s.strict.putContent(scriptKey, s.newContentOfSize(12<<20))
		plan := s.changeNodes(s.machines[5:6], s.machines[:1])
		s.setRules(matchAll(rpctest.Drop, moveReportMethod))
		time.Sleep(5 * time.Second)
		s.crash(s.machines[0])
		s.setRules()
		const totalBytes = 20 << 30
		setFreeSpace := func(freeBytes uint64) {
			s.getProcess(5).fileSystem.usage.Store(&vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes - freeBytes, AvailBytes: freeBytes})
			time.Sleep(time.Second)
		}
		setFreeSpace(totalBytes / 2)
		diskReserve, planReserve := totalBytes/2-s.getProcess(5).Disks.DescribeDrive(0).AvailableBytes, uint64(totalBytes/20)
		setFreeSpace(diskReserve + planReserve + uint64(plan.MovedBytes/2))
		s.changeNodes(nil, s.machines[:1])
		s.waitUntilMoved()
		s.readAndList(s.strict)
	})
}
