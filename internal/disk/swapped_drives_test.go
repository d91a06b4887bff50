package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/testkit/knownbug"
)

// replaceOneOfTwoSwappedDrives replaces one drive while the other is absent. It returns an error unless both serve once that one is back.
func replaceOneOfTwoSwappedDrives(t *testing.T, restartsNode bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		f := newHostFixture(t, memory, "/a", "/b")
		f.swapDirectories("/a", "/b")
		f.openHost()
		if restartsNode {
			f.closeHost()
		}
		f.requireSuccess(memory.Rename("/b", "/absent"))
		time.Sleep(time.Minute)
		f.requireSuccess(memory.Rename("/a", "/discarded"))
		f.requireSuccess(memory.MkdirAll("/a", 0o700))
		if restartsNode {
			f.openHost()
		}
		time.Sleep(time.Minute)
		f.requireSuccess(memory.Rename("/absent", "/b"))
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
	if err := replaceOneOfTwoSwappedDrives(t, false); err != nil {
		t.Error(err)
	}
}

func TestKnownBugBlankDriveTakesTheIDOfAnAbsentSwappedDriveAfterARestart(t *testing.T) {
	knownbug.ReportOutcome(t, "swaps-1b", replaceOneOfTwoSwappedDrives(t, true))
}
