package disk

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/record"
)

// closeHost omits the writes of a clean stop, so these tests call Host.Close themselves.

func TestCleanStopAbandonsAHungDrive(t *testing.T) {
	t.Parallel()
	for _, hungDuration := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f, drive := newHangingFixture(t)
			f.openHost()
			f.startVoting()
			stored := f.write("a", record.KindObject, 1)
			drive.isHung.Store(true)
			time.Sleep(hungDuration)
			start := time.Now()
			f.host.Close()
			requireEqual(t, "the stop ended soon after abandonThreshold", time.Since(start) < abandonThreshold+2*time.Second, true)
			drive.isHung.Store(false)
			time.Sleep(time.Minute)
			f.restart()
			f.requireStored(stored)
		})
	}
}

func TestCleanStopKeepsTheBallastOfAFullDrive(t *testing.T) {
	t.Parallel()
	for _, fullDuration := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f, limited := startSmallDriveFixture(t)
			monitor, stored := f.getDisk().space, f.write("a", record.KindTombstone, 1)
			countBallastFiles := func() int { return monitor.CountSmallFiles() + monitor.CountLargeFiles() }
			expectedCount := countBallastFiles()
			f.requireSuccess(limited.SetCapacity(smallDriveBytes, 0))
			time.Sleep(fullDuration)
			f.host.Close()
			requireEqual(t, "ballast file count", countBallastFiles(), expectedCount)
			f.restart()
			f.requireStored(stored)
		})
	}
}

func TestCleanStopLeavesAnEmptiedOrReplacedDirectoryAlone(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, memory := startVotingFixture(t)
			f.write("a", record.KindObject, 1)
			synctest.Wait()
			f.requireSuccess(memory.RemoveAll("/disk"))
			if f.requireSuccess(memory.MkdirAll("/disk", drive.DirectoryMode)); isReplaced {
				f.requireSuccess(Format(memory, "/disk", testClusterID, layout.DiskID{}))
				f.writeFile("/disk/"+identity.IndexDirectory+"/LOCK", []byte{0}) // In memory, only its modification time identifies a file.
			}
			listNames := func() string {
				names, _ := memory.List("/disk")
				indexNames, _ := memory.List("/disk/" + identity.IndexDirectory)
				return fmt.Sprint(slices.Sorted(slices.Values(append(names, indexNames...))))
			}
			expected := listNames()
			f.host.Close()
			requireEqual(t, "file names", listNames(), expected)
		})
	}
}
