package disk

import (
	"path/filepath"
	"testing"

	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/testkit/knownbug"
)

// runWithSpareBallast runs body on each kind of file system, with the ballast of an index of 6 MiB and no health check.
// fillAsSuperuser and fillAsOwner use up the blocks that those users may take.
func runWithSpareBallast(t *testing.T, body func(f *hostFixture, monitor *space.Monitor, fillAsSuperuser, fillAsOwner func())) {
	runOnVolumes(t, 4096, func(f *hostFixture, fill func(int)) {
		d := f.getDisk()
		f.closeHost()
		monitor := space.NewMonitor(d.fileSystem, d.path)
		f.refreshSpace(monitor, 1)
		body(f, monitor, func() { fill(testVolumeBytes) }, func() { fillVolume(f, filepath.Dir(d.path), testVolumeBytes) })
	})
}

// refreshSpace does the work of checkCount health checks.
func (f *hostFixture) refreshSpace(monitor *space.Monitor, checkCount int) {
	for range checkCount {
		f.requireSuccess(monitor.Refresh(payloadlog.MinFileSize, 6<<20))
	}
}

func TestBallastRepaysASmallDeficitOfTheSuperuser(t *testing.T) {
	t.Parallel()
	runWithSpareBallast(t, func(f *hostFixture, monitor *space.Monitor, fillAsSuperuser, _ func()) {
		spareBytes := monitor.GetSpareBallastBytes()
		fillAsSuperuser()
		f.refreshSpace(monitor, space.MinSteadyCheckCount)
		requireEqual(f, "spare ballast while the superuser may still write", monitor.GetSpareBallastBytes(), spareBytes)
		f.refreshSpace(monitor, 1)
		requireEqual(f, "hasSuperuserDeficit", monitor.HasSuperuserDeficit(), false)
		requireEqual(f, "half of the spare ballast is left", monitor.GetSpareBallastBytes() >= spareBytes/2, true)
	})
}

func TestExhaustionByTheOwnerIsNoDeficitOfTheSuperuser(t *testing.T) {
	t.Parallel()
	runWithSpareBallast(t, func(f *hostFixture, monitor *space.Monitor, _, fillAsOwner func()) {
		// Flushes and compactions take these files, and keep their blocks.
		for isTaken := true; isTaken; {
			_, isTaken = monitor.SelectBallast(space.ForFlush)[0].TakeFile()
		}
		fillAsOwner()
		requireEqual(f, "hasSuperuserDeficit", monitor.HasSuperuserDeficit(), false)
	})
}

// A program of the superuser that keeps writing takes the blocks of each repayment.
func TestRepeatedDeficitsOfTheSuperuserLeaveHalfOfTheBallast(t *testing.T) {
	t.Parallel()
	runWithSpareBallast(t, func(f *hostFixture, monitor *space.Monitor, fillAsSuperuser, _ func()) {
		spareBytes := monitor.GetSpareBallastBytes()
		for range 3 {
			fillAsSuperuser()
			f.refreshSpace(monitor, space.MinSteadyCheckCount+1)
		}
		if actual := monitor.GetSpareBallastBytes(); actual < spareBytes/2 {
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
