package disk

import (
	"path/filepath"
	"testing"

	"shardwalk/internal/testkit/knownbug"
)

// runWithSpareBallast runs body on each kind of file system, with the ballast of an index of 6 MiB and no health check.
// fillAsSuperuser and fillAsOwner use up the blocks that those users may take.
func runWithSpareBallast(t *testing.T, body func(f *hostFixture, space *spaceMonitor, fillAsSuperuser, fillAsOwner func())) {
	runOnVolumes(t, 4096, func(f *hostFixture, fill func(int)) {
		d := f.getDisk()
		f.closeHost()
		space := newSpaceMonitor(d.space.fileSystem, d.space.path)
		f.refreshSpace(space, 1)
		body(f, space, func() { fill(testVolumeBytes) }, func() { fillVolume(f, filepath.Dir(space.path), testVolumeBytes) })
	})
}

// refreshSpace does the work of checkCount health checks.
func (f *hostFixture) refreshSpace(space *spaceMonitor, checkCount int) {
	for range checkCount {
		f.requireSuccess(space.refresh(minPayloadFileSize, 6<<20))
	}
}

func TestBallastRepaysASmallDeficitOfTheSuperuser(t *testing.T) {
	t.Parallel()
	runWithSpareBallast(t, func(f *hostFixture, space *spaceMonitor, fillAsSuperuser, _ func()) {
		spareBytes := space.getSpareBallastBytes()
		fillAsSuperuser()
		f.refreshSpace(space, minSteadyCheckCount)
		requireEqual(f, "spare ballast while the superuser may still write", space.getSpareBallastBytes(), spareBytes)
		f.refreshSpace(space, 1)
		requireEqual(f, "hasSuperuserDeficit", space.hasSuperuserDeficit(), false)
		requireEqual(f, "half of the spare ballast is left", space.getSpareBallastBytes() >= spareBytes/2, true)
	})
}

func TestExhaustionByTheOwnerIsNoDeficitOfTheSuperuser(t *testing.T) {
	t.Parallel()
	runWithSpareBallast(t, func(f *hostFixture, space *spaceMonitor, _, fillAsOwner func()) {
		// Flushes and compactions take these files, and keep their blocks.
		for isTaken := true; isTaken; {
			_, isTaken = space.smallBallast.takeFile(smallBallastCount / 2)
		}
		fillAsOwner()
		requireEqual(f, "hasSuperuserDeficit", space.hasSuperuserDeficit(), false)
	})
}

// A program of the superuser that keeps writing takes the blocks of each repayment.
func TestRepeatedDeficitsOfTheSuperuserLeaveHalfOfTheBallast(t *testing.T) {
	t.Parallel()
	runWithSpareBallast(t, func(f *hostFixture, space *spaceMonitor, fillAsSuperuser, _ func()) {
		spareBytes := space.getSpareBallastBytes()
		for range 3 {
			fillAsSuperuser()
			f.refreshSpace(space, minSteadyCheckCount+1)
		}
		if actual := space.getSpareBallastBytes(); actual < spareBytes/2 {
			f.Errorf("the spare ballast has %d bytes, expected at least half of %d", actual, spareBytes)
		}
	})
}

// The blocks of the files that an open replaces go to the superuser, so a few opens use up the small ballast files.
func TestKnownBugRestartsDuringADeficitLeaveTheDiskOffline(t *testing.T) {
	t.Parallel()
	runOnVolumes(t, 4096, func(f *hostFixture, fill func(int)) {
		f.closeHost()
		fill(testVolumeBytes)
		var err error
		for startCount := 0; startCount < 10 && err == nil; startCount++ {
			f.openHost()
			err = f.host.GetStatus()[0].Err
			f.closeHost()
		}
		knownbug.ReportOutcome(f, "suspects-9", err)
	})
}
