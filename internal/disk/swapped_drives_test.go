package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
)

// replaceOneOfTwoSwappedDrives replaces one drive while the other is absent. It returns an error unless both serve once that one is back.
func replaceOneOfTwoSwappedDrives(t *testing.T, restartsNode bool, stateDirectory string) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		first, second := t.TempDir(), t.TempDir() // The mount check needs paths that the operating system has too.
		f := newHostFixture(t, memory, first, second)
		f.options.StateDirectory = stateDirectory
		f.swapDirectories(first, second)
		f.openHost()
		if restartsNode {
			f.closeHost()
		}
		f.requireSuccess(memory.Rename(second, "/absent"))
		time.Sleep(time.Minute)
		f.requireSuccess(memory.Rename(first, "/discarded"))
		f.requireSuccess(memory.MkdirAll(first, 0o700))
		if restartsNode {
			f.openHost()
		}
		time.Sleep(time.Minute)
		f.requireSuccess(memory.Rename("/absent", second))
		time.Sleep(time.Minute)
		for index, status := range f.host.GetStatus() {
			if expected := (layout.DiskID{Set: layout.SetIndex(1 - index)}); status.Err != nil || status.ID != expected {
				violation = fmt.Errorf("drive %d: expected it to serve %v, actual %v, error %v", index, expected, status.ID, status.Err)
			}
		}
	})
	return violation
}

func TestBlankDriveLeavesTheIDOfAnAbsentSwappedDrive(t *testing.T) {
	if err := replaceOneOfTwoSwappedDrives(t, false, ""); err != nil {
		t.Error(err)
	}
}

func TestBlankDriveLeavesTheIDOfAnAbsentSwappedDriveAfterARestart(t *testing.T) {
	if err := replaceOneOfTwoSwappedDrives(t, true, t.TempDir()); err != nil {
		t.Error(err)
	}
}
