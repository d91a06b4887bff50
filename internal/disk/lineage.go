package disk

import (
	"time"

	"shardwalk/internal/disk/diskapi"
)

// This file keeps the directories of another history of placement tables out of service (I17).

// SetOpenCheck makes check run whenever a directory is opened from now on, before it serves. After an error the
// directory stays offline, with its data, until it is emptied or reopened.
func (h *Host) SetOpenCheck(check func(*Disk) error) { h.options.openCheck.Store(&check) }

// SetCommitCheck makes check precede each commit that relies on its gateway's cached bucket. It must not block.
func (h *Host) SetCommitCheck(check func() error) { h.commitCheck.Store(&check) }

func (h *Host) commitAfterCheck(d *Disk, request *diskapi.CommitRequest, respond func(*diskapi.StateReply, error)) {
	if check := h.commitCheck.Load(); check != nil && request.BucketGeneration != 0 {
		if err := (*check)(); err != nil {
			respond(nil, err)
			return
		}
	}
	d.commit(request, respond)
}

// publishDisk is setDirectoryState for the result of openDirectory.
func (h *Host) publishDisk(opened *directory, d *Disk, err error) {
	if err == nil {
		opened.damage.isDiscarded, opened.damage.unreadableSince = false, time.Time{}
	}
	if check := h.options.openCheck.Load(); check != nil && err == nil {
		if err = (*check)(d); err != nil {
			d = nil
		}
	}
	opened.wasOnline = opened.wasOnline || d != nil
	h.setDirectoryState(opened, d, err)
}

// WasFormatted reports whether a root directory is complete and its index stems from Format, or from a release up to 0.2.0.
func (d *Disk) WasFormatted() bool {
	state := d.view.Load().state
	return d.options.subdirectoryID == nil && state.WasComplete && !state.StartedBlank
}

// IsFirstBoot reports whether the directory's index was never opened before.
func (d *Disk) IsFirstBoot() bool { return len(d.view.Load().state.PastBoots) == 0 }

// IsRoot reports whether the disk is in the top directory of its drive.
func (d *Disk) IsRoot() bool { return d.options.subdirectoryID == nil }

// IsReopened reports whether the path has had an online disk since the node started. Only the check of SetOpenCheck may call it.
func (d *Disk) IsReopened() bool { return d.directory.wasOnline }
