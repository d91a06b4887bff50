package disk

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
)

// A recovery reports its loss before it changes anything. For a faulted disk it reads a dry-run disk: the boot that would
// follow the discard, on a file system that keeps all changes in memory. A dry-run disk never votes, and serves only reads.

// dryRunIdleTimeout lets an operator repeat a recovery that has found the salvage of a dry-run disk unfinished.
const dryRunIdleTimeout = 15 * time.Minute

// dryRunMethods are the methods that a dry-run disk serves, besides diskapi.Scan.
var dryRunMethods = []rpc.MethodID{diskapi.ReadPayload.ID, diskapi.ReadSegment.ID, diskapi.Lookup.ID, diskapi.ListLinks.ID, diskapi.RetainLinks.ID, diskapi.ReadLinkSources.ID}

// dryRunTable holds a node's dry-run disks by the id of their disk.
type dryRunTable struct {
	subdirectoryTable
	lastUse atomic.Pointer[time.Time]
}

// faultedDisk is a disk that is offline because checkDiscard refuses its directory, or the root directory of its drive.
type faultedDisk struct {
	directoryID layout.DiskID
	path        string
	damaged     *directory
	cause       error
}

func (h *Host) registerFaultedMethods(mux *rpc.Mux) {
	diskapi.InspectFaulted.HandleInline(mux, func(request *diskapi.DiskRequest, respond func(*diskapi.Status, error)) {
		respond(h.inspectFaulted(request.Disk))
	})
	diskapi.InspectDryRun.HandleInline(mux, func(request *diskapi.DiskRequest, respond func(*diskapi.Status, error)) {
		go func() {
			if finished := h.findFinishedCopy(request.Disk); finished != nil {
				respond(finished.inspectFinishedCopy(), nil)
				return
			}
			if err := h.openDryRunDisk(request.Disk); err != nil {
				respond(nil, err)
				return
			}
			respond(h.inspectFaulted(request.Disk))
		}()
	})
	diskapi.AllowDiscard.HandleInline(mux, func(request *diskapi.DiskRequest, respond func(*diskapi.EmptyReply, error)) {
		if faulted := h.findFaultedDisk(request.Disk); faulted != nil {
			faulted.damaged.damage.consentTime.Store(new(time.Now()))
		}
		respond(&diskapi.EmptyReply{}, nil)
	})
}

// findFaultedDirectory returns nil unless the Host's own directory directoryID is faulted.
func (h *Host) findFaultedDirectory(directoryID layout.DiskID) *faultedDisk {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, listed := range h.directories {
		if listed.id == directoryID && errors.Is(listed.failure, errFaulted) {
			return &faultedDisk{directoryID, listed.path, listed, listed.failure}
		}
	}
	return nil
}

// findFaultedDisk returns nil unless the disk id of the placement table is faulted.
func (h *Host) findFaultedDisk(id layout.DiskID) *faultedDisk {
	location, err := h.locateDisk(id)
	if _, offlineErr := h.getStoredDisk(id); err != nil || offlineErr == nil || location.Index >= len(h.ids) {
		return nil
	}
	directoryID := layout.DiskID{Set: location.Origin, Index: id.Index}
	if owner := h.findDirectoryHost(directoryID); owner != nil {
		return owner.findFaultedDirectory(directoryID)
	}
	root := h.findFaultedDirectory(h.ids[location.Index])
	if root != nil {
		root.directoryID, root.path = directoryID, h.options.FS.PathJoin(root.path, fmt.Sprintf(subdirectoryFormat, directoryID.Set, directoryID.Index))
	}
	return root
}

// IsDriveFaulted reports whether the root directory of a drive is offline because it keeps a damaged index.
func (h *Host) IsDriveFaulted(drive int) bool { return h.findFaultedDirectory(h.ids[drive]) != nil }

// inspectFaulted is Inspect, but describes a faulted disk by its dry-run disk or, without one, as blank.
func (h *Host) inspectFaulted(id layout.DiskID) (*diskapi.Status, error) {
	faulted := h.findFaultedDisk(id)
	if faulted == nil {
		return h.Inspect(id)
	}
	described := &view{state: &protocolState{KnownBoots: make([]uint32, h.options.Layout.SetSize())}}
	if dryRunDisk := h.getDryRunDisk(id); dryRunDisk != nil {
		described = dryRunDisk.view.Load()
	}
	status := described.getHealingStatus()
	status.FaultCause = strings.TrimSuffix(faulted.cause.Error(), "; "+errFaulted.Error())
	return status, nil
}

// getDryRunDisk returns the open dry-run disk of a disk that is still faulted or awaits its release, or nil.
func (h *Host) getDryRunDisk(id layout.DiskID) *Disk {
	if finished := h.findFinishedCopy(id); finished != nil && finished.provisional.isInspected.Load() {
		return finished
	}
	entry := h.dryRunDisks.list()[id]
	if entry == nil {
		return nil
	}
	host := entry.host.Load()
	if host == nil || h.findFaultedDisk(id) == nil {
		return nil
	}
	h.dryRunDisks.lastUse.Store(new(time.Now()))
	dryRunDisk, _ := host.getDirectoryDisk(host.ids[0]) // openDryRunDisk reports the error.
	return dryRunDisk
}

// openDryRunDisk opens the dry-run disk of a faulted disk that has none.
func (h *Host) openDryRunDisk(id layout.DiskID) error {
	faulted := h.findFaultedDisk(id)
	if faulted == nil {
		return nil
	}
	entry := h.dryRunDisks.acquire(id)
	defer entry.release()
	if entry.host.Load() == nil {
		overlay, err := drive.NewOverlay(h.options.FS, faulted.path, []string{identity.FileName, identity.BackupFileName, identity.IndexDirectory, identity.QuarantineDirectory}, identity.ShardDirectory)
		if err = errors.Join(err, h.ctx.Err()); err != nil {
			return fmt.Errorf("%w: %s: %v", diskapi.ErrOffline, id, err)
		}
		host, err := OpenHost(HostOptions{
			FS: overlay, ClusterID: h.options.ClusterID, Layout: h.options.Layout, Node: h.options.Node, Paths: []string{faulted.path},
			CacheBytes: indexfs.MinMemTableSize, OpenFilesPerDisk: MinOpenFilesPerDisk, subdirectoryID: &faulted.directoryID, isDryRun: true, SyncMarks: h.options.SyncMarks,
		})
		if err != nil {
			return err
		}
		entry.host.Store(host)
		h.dryRunDisks.lastUse.Store(new(time.Now()))
		go h.expireDryRunDisk(id)
	}
	if err := entry.host.Load().GetStatus()[0].Err; err != nil {
		if !errors.Is(err, errOpening) {
			entry.closeHost() // The next call starts with the files as they are then.
		}
		return fmt.Errorf("%w: the dry-run disk of %s, which is faulted and must not be emptied: %v", diskapi.ErrOffline, id, err)
	}
	return nil
}

// expireDryRunDisk closes a dry-run disk once it is idle or its disk is no longer faulted.
func (h *Host) expireDryRunDisk(id layout.DiskID) {
	for h.findFaultedDisk(id) != nil && time.Since(*h.dryRunDisks.lastUse.Load()) < dryRunIdleTimeout {
		if !h.waitForTick(h.ctx.Done(), healthCheckInterval) {
			return
		}
	}
	entry := h.dryRunDisks.acquire(id)
	defer entry.release()
	entry.closeHost()
}
