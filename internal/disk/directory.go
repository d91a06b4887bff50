package disk

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
)

const (
	healthCheckInterval = 400 * time.Millisecond
	// The delay before a reopen doubles while a disk keeps failing, and is reset by a boot that outlasts the maximum.
	minReopenDelay = 250 * time.Millisecond
	maxReopenDelay = 2 * time.Second
)

// directory is one of a node's disk paths. The disk in it is known only from its identity file.
type directory struct {
	path string
	// defaultID is the disk that the layout assigns to the path.
	defaultID layout.DiskID
	slowdown  atomic.Uint64
	// corruptIndex, which belongs to the supervisor, is the boot whose index must be discarded.
	corruptIndex *Disk

	// Host.mutex guards the fields below.
	id        layout.DiskID
	isClaimed bool
	disk      *Disk
	failure   error
}

// superviseDirectory keeps the disk in a directory open until the Host closes. It calls onAttempt after each attempt to open it.
func (h *Host) superviseDirectory(supervised *directory, onAttempt func()) {
	for delay := minReopenDelay; ; delay = min(2*delay, maxReopenDelay) {
		d, err := h.openDirectory(supervised)
		h.setDirectoryState(supervised, d, err)
		onAttempt()
		if err == nil {
			openedAt := time.Now()
			h.monitorDisk(d)
			d.close()
			if failure := d.guard.getFailure(); errors.Is(failure, errCorrupt) || errors.Is(failure, errDiscarded) {
				supervised.corruptIndex = d
			}
			h.setDirectoryState(supervised, nil, d.guard.getFailure())
			if time.Since(openedAt) > maxReopenDelay {
				delay = minReopenDelay
			}
		}
		select {
		case <-h.ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// monitorDisk returns when the disk is offline or the Host closes.
func (h *Host) monitorDisk(d *Disk) {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-d.guard.ctx.Done():
			return
		case <-time.After(h.getTimeUntilTick(healthCheckInterval)):
			d.checkHealth()
		}
	}
}

// setDirectoryState publishes an opened disk, or else the failure and the end of the directory's claim.
func (h *Host) setDirectoryState(changed *directory, d *Disk, failure error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if d != nil {
		h.disks[slices.Index(h.ids, d.id)].Store(d)
		close(h.diskOpened)
		h.diskOpened = make(chan struct{})
		if changed.failure != nil {
			d.logger.Info("disk is online", "was_complete", d.GetState().WasComplete)
		}
	} else if h.ctx.Err() == nil && !errors.Is(failure, errDropped) && (changed.failure == nil || changed.failure.Error() != failure.Error()) {
		h.options.Logger.Error("disk is offline", "disk", changed.path, "error", failure)
		h.metrics.failures.Inc()
	}
	changed.disk, changed.failure, changed.isClaimed = d, failure, d != nil
}

// openDirectory opens the disk that a directory holds. A blank directory or a corrupt index yields a disk
// that is not complete.
func (h *Host) openDirectory(opened *directory) (*Disk, error) {
	fileSystem, path := h.options.FS, opened.path
	found, err := inspectDirectory(fileSystem, path, h.options.ClusterID)
	if err != nil {
		return nil, err
	}
	id, err := h.claimID(opened, found.identity)
	if err != nil {
		return nil, err
	}
	// An index without an identity is of unknown origin.
	if found.identity == nil || opened.corruptIndex != nil && opened.corruptIndex.verifyDirectory() == nil {
		if err := quarantineIndex(fileSystem, path); err != nil {
			return nil, err
		}
	}
	opened.corruptIndex = nil
	if !found.hasBothCopies || found.identity.FormatVersion != FormatVersion {
		if err := writeIdentity(fileSystem, path, newIdentity(h.options.ClusterID, id)); err != nil {
			return nil, err
		}
	}
	d, err := h.openDisk(opened, id)
	if !errors.Is(err, errCorrupt) {
		return d, err
	}
	h.options.Logger.Error("disk rejoins as if blank", "disk", path, "error", err)
	if err := quarantineIndex(fileSystem, path); err != nil {
		return nil, err
	}
	return h.openDisk(opened, id)
}

// claimID reserves the disk id of a directory. A blank directory gets an id that no other directory has.
func (h *Host) claimID(claimant *directory, found *identity) (layout.DiskID, error) {
	var choices []layout.DiskID
	if found == nil {
		choices = h.listAbsentIDs(claimant)
	} else if choices = []layout.DiskID{found.getDiskID()}; !slices.Contains(h.ids, choices[0]) {
		return layout.DiskID{}, fmt.Errorf("%w: %s holds %s, which belongs to another node; this path had %s", ErrRefused, claimant.path, choices[0], claimant.defaultID)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, id := range choices {
		if !slices.ContainsFunc(h.directories, func(other *directory) bool { return other.isClaimed && other.id == id }) {
			claimant.id, claimant.isClaimed = id, true
			return id, nil
		}
	}
	return layout.DiskID{}, fmt.Errorf("%w: %s would hold one of %v, but other directories of this node do", ErrRefused, claimant.path, choices)
}

// listAbsentIDs returns the ids that a blank directory may take: those that no identity file of the node
// has, without those of directories that may yet turn out to hold or need their own. Its default comes first.
func (h *Host) listAbsentIDs(blank *directory) []layout.DiskID {
	absent := append([]layout.DiskID{blank.defaultID}, h.ids...)
	for _, other := range h.directories {
		if other == blank {
			continue
		}
		taken := other.defaultID
		found, err := inspectDirectory(h.options.FS, other.path, h.options.ClusterID)
		if found.identity != nil {
			taken = found.identity.getDiskID()
		} else if err == nil {
			continue
		}
		absent = slices.DeleteFunc(absent, func(id layout.DiskID) bool { return id == taken })
	}
	return absent
}

// getSlowdown returns the injected factor, which is at most 1 if there is none.
func (d *directory) getSlowdown() float64 { return math.Float64frombits(d.slowdown.Load()) }
