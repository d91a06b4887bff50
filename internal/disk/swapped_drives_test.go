package disk

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/testkit/knownbug"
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
	t.Parallel()
	if err := replaceOneOfTwoSwappedDrives(t, false, ""); err != nil {
		t.Error(err)
	}
}

func TestBlankDriveLeavesTheIDOfAnAbsentSwappedDriveAfterARestart(t *testing.T) {
	t.Parallel()
	if err := replaceOneOfTwoSwappedDrives(t, true, t.TempDir()); err != nil {
		t.Error(err)
	}
}

// swapAndReplaceInOneStop stops the node, moves the drive of the first path to the second, and mounts it there mountDelay after the start.
// The first path gets a blank drive. With wereSwapped, the node had served the drives at each other's paths.
// It returns the errors of the blank drive just before that mount, and of both drives after it.
func swapAndReplaceInOneStop(t *testing.T, wereSwapped bool, mountDelay time.Duration) (errBeforeMount, errAfterMount error) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		first, second := t.TempDir(), t.TempDir()
		f := newHostFixture(t, memory, first, second)
		f.options.StateDirectory = t.TempDir()
		if wereSwapped {
			f.swapDirectories(first, second)
		}
		f.openHost()
		f.closeHost()
		f.requireSuccess(errors.Join(memory.Rename(first, "/absent"), memory.RemoveAll(second), memory.MkdirAll(first, 0o700)))
		f.openHost()
		time.Sleep(mountDelay)
		errBeforeMount = f.host.GetStatus()[0].Err
		f.requireSuccess(memory.Rename("/absent", second))
		time.Sleep(5 * time.Second)
		statuses := f.host.GetStatus()
		errAfterMount = errors.Join(statuses[0].Err, statuses[1].Err)
	})
	return errBeforeMount, errAfterMount
}

func TestBlankDriveWaitsForADriveThatReturnsToItsFirstPath(t *testing.T) {
	t.Parallel()
	if errBeforeMount, errAfterMount := swapAndReplaceInOneStop(t, true, 90*time.Second); !errors.Is(errBeforeMount, identity.ErrRefused) || errAfterMount != nil {
		t.Errorf("expected a refusal that ends with the mount, actual %v before it and %v after it", errBeforeMount, errAfterMount)
	}
}

// The absent drive may have failed for good.
func TestBlankDriveServesWithoutTheAbsentDrive(t *testing.T) {
	t.Parallel()
	for wereSwapped, delay := range map[bool]time.Duration{false: 0, true: 3*time.Minute + 5*time.Second} {
		if err, _ := swapAndReplaceInOneStop(t, wereSwapped, delay); err != nil {
			t.Errorf("wereSwapped=%t: expected the blank drive to serve after %v, actual %v", wereSwapped, delay, err)
		}
	}
}

// No record shows that the absent drive has another path now.
func TestKnownBugBlankDriveTakesTheIDOfADriveThatWasSwappedInTheSameStop(t *testing.T) {
	t.Parallel()
	_, violation := swapAndReplaceInOneStop(t, false, 6*time.Second)
	knownbug.ReportOutcome(t, "swaps-1", violation)
}
