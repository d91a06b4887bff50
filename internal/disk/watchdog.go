package disk

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/disk/drive"
)

const (
	// After stallThreshold in one file system call, a disk's requests may hold little memory, and no other disk waits for it.
	stallThreshold = 2 * healthCheckInterval
	// After abandonThreshold, the node starts or stops without the disk.
	abandonThreshold = 5 * time.Second
	// After hangThreshold, the disk is offline. With heartbeatChecks, an idle disk is found within 26 s.
	hangThreshold = 20 * time.Second
)

var (
	errHung    = errors.New("the drive does not respond")
	errOpening = errors.New("the disk is being opened")
)

// watchDirectory takes a directory's disk offline while its drive hangs, until its supervisor ends. It waits for no call
// to that drive. It counts checks instead of reading the clock, so a pause of the process is not taken for a hang.
func (h *Host) watchDirectory(watched *directory) {
	var stalledMount drive.Mount
	var resolutions errgroup.Group
	resolutions.SetLimit(1) // A resolution may block on the drive too.
	for h.waitForTick(watched.stopped, healthCheckInterval) {
		if watched.fileSystem.CheckProgress() {
			watched.stalledCheckCount.Store(0)
			continue
		}
		watched.stalledCheckCount.Add(1)
		switch duration := watched.getStallDuration(); {
		case duration == stallThreshold:
			stalledMount = watched.fileSystem.FindRootMount()
		case duration > hangThreshold && h.options.subdirectoryID == nil && watched.fileSystem.FindRootMount().Replaces(stalledMount):
			h.replaceDirectory(watched)
			return
		case duration > hangThreshold && h.options.signalReplacement != nil && watched.fileSystem.FindRootMount().Replaces(stalledMount):
			// The root directory may have no call that hangs. OpenStoredDisk starts the successor.
			watched.fileSystem.Detach()
			h.options.signalReplacement()
			return
		case duration == hangThreshold:
			h.mutex.Lock()
			if watched.disk != nil {
				watched.disk.guard.Fail(watched.checkResponsive())
			}
			h.recordFailureLocked(watched, watched.checkResponsive())
			h.mutex.Unlock()
		case duration > hangThreshold: // A symbolic link may lead to another drive by now.
			resolutions.TryGo(func() error { watched.fileSystem.ResolveRoot(); return nil })
		}
	}
}

// replaceDirectory starts a new supervisor for the path of a hung drive, at which another drive is mounted now. The old
// one waits for calls that may never return.
func (h *Host) replaceDirectory(hung *directory) {
	h.closeLock <- struct{}{}
	defer func() { <-h.closeLock }()
	hung.fileSystem.Detach()
	if h.subdirectories.abandonDrive(hung); h.ctx.Err() != nil {
		return
	}
	defer h.signalReplacement(hung)
	successor := h.newDirectory(hung.path, hung.defaultID)
	h.options.Logger.Info("another drive is mounted in place of one that does not respond", "disk", hung.path)
	h.mutex.Lock()
	h.directories[slices.Index(h.directories, hung)] = successor
	h.mutex.Unlock()
	h.startSupervisor(successor)
}

// GetReplacementSignal returns a channel that is closed once another drive has replaced the hung one at the given index
// of HostOptions.Paths. Whatever is blocked on the old drive must then be started again.
func (h *Host) GetReplacementSignal(driveIndex int) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if driveIndex < len(h.directories) {
		return h.directories[driveIndex].replaced
	}
	return nil
}

// signalReplacement closes the channels that GetReplacementSignal has returned for root.
func (h *Host) signalReplacement(root *directory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	close(root.replaced)
	root.replaced = make(chan struct{})
}

// getStallDuration returns a lower bound of the age of the directory's oldest file system call.
func (d *directory) getStallDuration() time.Duration {
	return time.Duration(d.stalledCheckCount.Load()) * healthCheckInterval
}

// checkResponsive returns an error that wraps errHung while the drive hangs.
func (d *directory) checkResponsive() error {
	if d.getStallDuration() < hangThreshold {
		return nil
	}
	return fmt.Errorf("%w: a file system call in %s has not returned for %v; check the drive and the kernel's log", errHung, d.path, hangThreshold)
}

// waitUnlessStalled reports whether done was closed before the drive had stalled for maxStall.
func (d *directory) waitUnlessStalled(done <-chan struct{}, maxStall time.Duration) bool {
	for d.getStallDuration() < maxStall {
		select {
		case <-done:
			return true
		case <-time.After(healthCheckInterval / 4):
		}
	}
	return false
}
