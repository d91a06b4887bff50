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
)

// A recovery reports its loss before it changes anything. For a withheld disk it reads a preview: the boot that would
// follow the discard, on a file system that keeps all changes in memory. A preview never votes, and serves only reads.

// previewIdleTimeout lets an operator repeat a recovery that has found the salvage of a preview unfinished.
const previewIdleTimeout = 15 * time.Minute

// previewMethods are the methods that a preview serves, besides diskapi.Scan.
var previewMethods = []rpc.MethodID{diskapi.ReadPayload.ID, diskapi.ReadSegment.ID, diskapi.Lookup.ID}

// previewTable holds a node's previews by the id of their disk.
type previewTable struct {
	subdirectoryTable
	lastUse atomic.Pointer[time.Time]
}

// withheldDisk is a disk that is offline because checkDiscard refuses its directory, or the root directory of its drive.
type withheldDisk struct {
	directoryID layout.DiskID
	path        string
	damaged     *directory
	cause       error
}

func (h *Host) registerPreviews(mux *rpc.Mux) {
	diskapi.InspectWithheld.HandleInline(mux, func(request *diskapi.DiskRequest, respond func(*diskapi.Status, error)) {
		respond(h.inspectWithheld(request.Disk))
	})
	diskapi.InspectPreview.HandleInline(mux, func(request *diskapi.DiskRequest, respond func(*diskapi.Status, error)) {
		go func() {
			if finished := h.findFinishedCopy(request.Disk); finished != nil {
				respond(finished.inspectFinishedCopy(), nil)
				return
			}
			if err := h.openPreview(request.Disk); err != nil {
				respond(nil, err)
				return
			}
			respond(h.inspectWithheld(request.Disk))
		}()
	})
	diskapi.AllowDiscard.HandleInline(mux, func(request *diskapi.DiskRequest, respond func(*diskapi.EmptyReply, error)) {
		if withheld := h.findWithheldDisk(request.Disk); withheld != nil {
			withheld.damaged.damage.consentTime.Store(new(time.Now()))
		}
		respond(&diskapi.EmptyReply{}, nil)
	})
}

// findWithheldDirectory returns nil unless the Host's own directory directoryID is withheld.
func (h *Host) findWithheldDirectory(directoryID layout.DiskID) *withheldDisk {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, listed := range h.directories {
		if listed.id == directoryID && errors.Is(listed.failure, errWithheld) {
			return &withheldDisk{directoryID, listed.path, listed, listed.failure}
		}
	}
	return nil
}

// findWithheldDisk returns nil unless the disk id of the placement table is withheld.
func (h *Host) findWithheldDisk(id layout.DiskID) *withheldDisk {
	location, err := h.locateDisk(id)
	if _, offlineErr := h.getStoredDisk(id); err != nil || offlineErr == nil || location.Index >= len(h.ids) {
		return nil
	}
	directoryID := layout.DiskID{Set: location.Origin, Index: id.Index}
	if owner := h.findDirectoryHost(directoryID); owner != nil {
		return owner.findWithheldDirectory(directoryID)
	}
	root := h.findWithheldDirectory(h.ids[location.Index])
	if root != nil {
		root.directoryID, root.path = directoryID, h.options.FS.PathJoin(root.path, fmt.Sprintf(subdirectoryFormat, directoryID.Set, directoryID.Index))
	}
	return root
}

// IsDriveWithheld reports whether the root directory of a drive is offline because it keeps a damaged index.
func (h *Host) IsDriveWithheld(drive int) bool { return h.findWithheldDirectory(h.ids[drive]) != nil }

// inspectWithheld is Inspect, but describes a withheld disk by its preview or, without one, as blank.
func (h *Host) inspectWithheld(id layout.DiskID) (*diskapi.Status, error) {
	withheld := h.findWithheldDisk(id)
	if withheld == nil {
		return h.Inspect(id)
	}
	described := &view{state: &protocolState{KnownBoots: make([]uint32, h.options.Layout.SetSize())}}
	if preview := h.getPreview(id); preview != nil {
		described = preview.view.Load()
	}
	status := described.getRecoveryStatus()
	status.WithheldCause = strings.TrimSuffix(withheld.cause.Error(), "; "+errWithheld.Error())
	return status, nil
}

// getPreview returns the open preview of a disk that is still withheld or awaits its release, or nil.
func (h *Host) getPreview(id layout.DiskID) *Disk {
	if finished := h.findFinishedCopy(id); finished != nil && finished.provisional.isInspected.Load() {
		return finished
	}
	entry := h.previews.list()[id]
	if entry == nil {
		return nil
	}
	host := entry.host.Load()
	if host == nil || h.findWithheldDisk(id) == nil {
		return nil
	}
	h.previews.lastUse.Store(new(time.Now()))
	preview, _ := host.getDirectoryDisk(host.ids[0]) // openPreview reports the error.
	return preview
}

// openPreview opens the preview of a withheld disk that has none.
func (h *Host) openPreview(id layout.DiskID) error {
	withheld := h.findWithheldDisk(id)
	if withheld == nil {
		return nil
	}
	entry := h.previews.acquire(id)
	defer entry.release()
	if entry.host.Load() == nil {
		overlay, err := drive.NewOverlay(h.options.FS, withheld.path, []string{identityFile, identityBackupFile, indexDirectory, quarantineDirectory}, shardDirectory)
		if err = errors.Join(err, h.ctx.Err()); err != nil {
			return fmt.Errorf("%w: %s: %v", diskapi.ErrOffline, id, err)
		}
		host, err := OpenHost(HostOptions{
			FS: overlay, ClusterID: h.options.ClusterID, Layout: h.options.Layout, Node: h.options.Node, Paths: []string{withheld.path},
			CacheBytes: minMemTableSize, OpenFilesPerDisk: MinOpenFilesPerDisk, subdirectoryID: &withheld.directoryID, isPreview: true, SyncMarks: h.options.SyncMarks,
		})
		if err != nil {
			return err
		}
		entry.host.Store(host)
		h.previews.lastUse.Store(new(time.Now()))
		go h.expirePreview(id)
	}
	if err := entry.host.Load().GetStatus()[0].Err; err != nil {
		if !errors.Is(err, errOpening) {
			entry.closeHost() // The next call starts with the files as they are then.
		}
		return fmt.Errorf("%w: the preview of %s, which is withheld and must not be emptied: %v", diskapi.ErrOffline, id, err)
	}
	return nil
}

// expirePreview closes a preview once it is idle or its disk is no longer withheld.
func (h *Host) expirePreview(id layout.DiskID) {
	for h.findWithheldDisk(id) != nil && time.Since(*h.previews.lastUse.Load()) < previewIdleTimeout {
		if !h.waitForTick(h.ctx.Done(), healthCheckInterval) {
			return
		}
	}
	entry := h.previews.acquire(id)
	defer entry.release()
	entry.closeHost()
}
