package disk

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
)

// This file maps the disks of the placement table to directories. A directory keeps the id under which it was
// created, its origin, when a child set takes it over. Each drive has a root directory, which stores the table and
// shows whether the drive is usable, even if it holds no set. Further disks are in subdirectories.

// noSet is the origin of the root directories of a node that was added to the cluster.
const noSet layout.SetIndex = math.MaxUint16

// listDirectoryIDs returns the id of the directory at each of Paths.
func (o *HostOptions) listDirectoryIDs() []layout.DiskID {
	if o.subdirectoryID != nil {
		return []layout.DiskID{*o.subdirectoryID}
	}
	ids := o.Layout.GetInitialPlacement().GetDisks(o.Node)
	if len(ids) == 0 {
		for index := range o.Paths {
			ids = append(ids, layout.DiskID{Set: noSet, Index: layout.DiskIndex(index)})
		}
	}
	return ids
}

func (o *HostOptions) isRootOrigin(origin layout.SetIndex) bool {
	return origin < o.Layout.GetInitialPlacement().NextSet
}

// locateDisk returns where this node stores a disk of a set that serves, is being copied or has been replaced.
func (h *Host) locateDisk(id layout.DiskID) (layout.Location, error) {
	set := h.options.Layout.GetPlacement().GetSet(id.Set)
	if set == nil {
		h.options.Layout.RequestRefresh()
		return layout.Location{}, fmt.Errorf("%w: node %d does not know set %d", diskapi.ErrMoving, h.options.Node, id.Set)
	}
	if int(id.Index) >= len(set.Disks) || set.Disks[id.Index].Node != h.options.Node {
		return layout.Location{}, fmt.Errorf("%w: %s is not on node %d", diskapi.ErrOffline, id, h.options.Node)
	}
	return set.Disks[id.Index], nil
}

// getStoredDisk returns the current boot of the directory that the table assigns to id, whatever set it serves.
func (h *Host) getStoredDisk(id layout.DiskID) (*Disk, error) {
	location, err := h.locateDisk(id)
	if err != nil {
		return nil, err
	}
	directoryID := layout.DiskID{Set: location.Origin, Index: id.Index}
	if owner := h.findDirectoryHost(directoryID); owner != nil {
		return owner.getDirectoryDisk(directoryID)
	}
	return nil, fmt.Errorf("%w: %s is not open on node %d", diskapi.ErrOffline, id, h.options.Node)
}

// GetDisk returns the current boot of a disk that serves its set. The error wraps diskapi.ErrOffline or diskapi.ErrMoving.
func (h *Host) GetDisk(id layout.DiskID) (*Disk, error) {
	if !h.options.Layout.GetPlacement().IsServing(id.Set) {
		h.options.Layout.RequestRefresh()
		return nil, fmt.Errorf("%w: set %d does not serve in the table of node %d", diskapi.ErrMoving, id.Set, h.options.Node)
	}
	d, err := h.getStoredDisk(id)
	if err == nil {
		err = d.checkServing(id.Set)
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// checkServing returns diskapi.ErrMoving unless the disk serves set. It runs before a call and again before the
// reply, because the disk may have been sealed, or taken over by a child, in between. Nothing is therefore
// acknowledged for a set after its seal, and no answer for a parent comes from a child's range (I15).
func (d *Disk) checkServing(set layout.SetIndex) error {
	if state := d.view.Load().state; state.Handoff.IsSealed || d.getServedSet(state) != set && !d.servesProvisionally(state, set) {
		return fmt.Errorf("%w: disk %d of set %d awaits its handoff", diskapi.ErrMoving, d.id.Index, set)
	}
	return nil
}

// getServedSet returns the set that the disk serves or served until its seal, or noSet.
func (d *Disk) getServedSet(state *protocolState) layout.SetIndex {
	switch {
	case state.Handoff.Set != 0:
		return state.Handoff.Set
	case d.options.isRootOrigin(d.id.Set):
		return d.id.Set
	}
	return noSet
}

// routeCall returns the disk for a call, and the function that sends its reply.
//
// Shard files stay accessible under the id of a replaced set. Reading or writing one acknowledges nothing, and it
// lets downloads and uploads that began before a switch finish. A disk that awaits its handoff accepts them too:
// an upload cannot resend its bytes, and without that disk it would tolerate one failure less until its end.
func routeCall[Reply any](h *Host, method rpc.MethodID, id layout.DiskID, respond func(*Reply, error)) (*Disk, func(*Reply, error), error) {
	d, err := h.GetDisk(id)
	if err != nil && slices.Contains(dryRunMethods, method) {
		if dryRunDisk := h.getDryRunDisk(id); dryRunDisk != nil {
			return dryRunDisk, respond, nil
		}
	}
	if method != diskapi.ReadSegment.ID && method != diskapi.WriteSegment.ID && method != diskapi.Lease.ID {
		if err != nil {
			return nil, respond, err
		}
		return d, func(reply *Reply, err error) {
			if movingErr := d.checkServing(id.Set); movingErr != nil {
				reply, err = nil, movingErr
			}
			respond(reply, err)
		}, nil
	}
	if err == nil {
		d.lastSegmentUse.Store(new(time.Now()))
		return d, respond, nil
	}
	stored, storedErr := h.getStoredDisk(id)
	if storedErr != nil {
		return nil, respond, err
	}
	// Set ids grow along a directory's history.
	state := stored.view.Load().state
	hasServed := state.Handoff.IsSealed || stored.getServedSet(state) != noSet && stored.getServedSet(state) >= id.Set
	if !hasServed && method == diskapi.ReadSegment.ID {
		return nil, respond, err
	}
	stored.lastSegmentUse.Store(new(time.Now()))
	return stored, respond, nil
}

// DescribeDisk returns the status of the directory that holds a disk of this node. Its Path is that of the drive.
func (h *Host) DescribeDisk(id layout.DiskID) Status {
	location, err := h.locateDisk(id)
	if err != nil {
		return Status{Err: err}
	}
	root, directoryID := h.DescribeDrive(location.Index), layout.DiskID{Set: location.Origin, Index: id.Index}
	owner := h.findDirectoryHost(directoryID)
	if owner == h || owner == nil {
		return root
	}
	status := owner.GetStatus()[0]
	if status.Err != nil && root.Err != nil {
		return root
	}
	status.Path = root.Path
	return status
}

// DescribeDrive returns the status of the root directory of the drive with the given index in the table.
func (h *Host) DescribeDrive(drive int) Status {
	if drive >= len(h.ids) {
		return Status{Err: fmt.Errorf("the cluster file lists %d disks for this node, and the placement table more", len(h.ids))}
	}
	// Directories of one node may have been swapped, and a refused one may name another's disk.
	statuses := h.GetStatus()
	if index := slices.IndexFunc(statuses, func(status Status) bool { return status.ID == h.ids[drive] && status.Err == nil }); index >= 0 {
		return statuses[index]
	}
	return statuses[drive]
}

// DriveCount returns the number of HostOptions.Paths.
func (h *Host) DriveCount() int { return len(h.ids) }

// GetRootDisk returns the current boot of the root directory of a drive.
func (h *Host) GetRootDisk(drive int) (*Disk, error) {
	if drive >= len(h.ids) {
		return nil, fmt.Errorf("%w: node %d has no drive %d", diskapi.ErrOffline, h.options.Node, drive)
	}
	return h.getDirectoryDisk(h.ids[drive])
}

// IsDriveUsable reports whether a drive's root directory is online, or only reopens because its disk was dropped.
func (h *Host) IsDriveUsable(drive int) bool {
	err := h.DescribeDrive(drive).Err
	return err == nil || errors.Is(err, errDropped)
}
