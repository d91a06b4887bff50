package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk"
	"shardwalk/internal/testkit/slowtest"
)

func TestAddedNodeMayHaveManyDrives(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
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
	t.Parallel()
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

func TestAddedNodesRefuseEachOthersDrives(t *testing.T) {
	t.Parallel()
	for _, hasOwnerFiles := range []bool{true, false} {
		t.Run(fmt.Sprint("hasOwnerFiles=", hasOwnerFiles), func(t *testing.T) {
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				s.startSplit()
				s.waitUntilMoved()
				exchanged := s.machines[5:7]
				exchangeDrives := func() {
					s.crashMachines(exchanged...)
					exchanged[0].storage, exchanged[1].storage = exchanged[1].storage, exchanged[0].storage
				}
				for _, m := range exchanged {
					if s.crash(m); !hasOwnerFiles {
						s.requireNoError(m.storage.RemoveAll(fmt.Sprint("/disk0/shardwalk-node-", m.index)))
					}
				}
				exchangeDrives()
				// Without an owner file, the node must open the root's index to read the table.
				listDiskFiles := func() []string {
					return slices.DeleteFunc(listFiles(exchanged[0].storage, "/disk0"), func(path string) bool { return !hasOwnerFiles && !strings.Contains(path, "shardwalk-set-") })
				}
				expectedFiles := listDiskFiles()
				s.startAll()
				time.Sleep(10 * time.Second)
				for _, m := range exchanged {
					if err := m.process.Load().Disks.DescribeDrive(0).Err; !strings.Contains(fmt.Sprint(err), "belongs to another node") {
						s.test.Errorf("expected node %d to refuse its drive, actual error=%v", m.index, err)
					}
				}
				if actualFiles := listDiskFiles(); !slices.Equal(actualFiles, expectedFiles) {
					s.test.Errorf("expected the files %q, actual %q", expectedFiles, actualFiles)
				}
				exchangeDrives()
				s.startAll()
				s.waitUntilReady(s.machines...)
				s.readAndList(s.strict)
			})
		})
	}
}

// One added node splits the set in five, and gets a disk of four of them.
func TestPlanNeedsFileDescriptorsForItsDisks(t *testing.T) {
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		added := s.machines[5]
		restartWithLimit := func(openFileCount int) {
			s.crash(added)
			added.subdirectoryOpenFiles = &openFileCount
			s.start(added)
		}
		restartWithLimit(4*disk.MinOpenFilesPerDisk - 1)
		_, err := s.getProcess(4).Moves.ApplyChange(context.Background(), newChange([]*machine{added}, nil))
		if expected := "node5 would get 4 more disks, and needs a limit on open files that is higher by 4;"; !strings.Contains(fmt.Sprint(err), expected) {
			s.test.Fatalf("expected an error with %q, actual %v", expected, err)
		}
		restartWithLimit(4 * disk.MinOpenFilesPerDisk)
		// The second plan replaces the copies of the first.
		for range 2 {
			s.changeNodes([]*machine{added}, nil)
			time.Sleep(10 * time.Millisecond)
		}
		s.waitUntilMoved()
	})
}
