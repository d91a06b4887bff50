package disk

import (
	"errors"
	"fmt"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
)

// refusedSubdirectoryFormat takes the id and the Unix time. No node opens or deletes a directory of that name.
const refusedSubdirectoryFormat = identity.EntryPrefix + "refused-set-%d-%d-%d"

// RenameRefusedSubdirectory frees the name of the subdirectory that was created for id, if that is offline because of
// cause. Its content stays on the drive. The next OpenStoredDisk creates a blank directory.
func (h *Host) RenameRefusedSubdirectory(id layout.DiskID, cause error) error {
	location, err := h.locateDisk(id)
	if err != nil {
		return err
	}
	root, err := h.GetRootDisk(location.Index)
	if err != nil || location.Origin != id.Set {
		return err
	}
	entry := h.subdirectories.acquire(id)
	defer entry.release()
	path := root.fileSystem.PathJoin(root.path, fmt.Sprintf(subdirectoryFormat, id.Set, id.Index))
	if host := entry.host.Load(); host == nil || host.options.Paths[0] != path || !errors.Is(host.GetStatus()[0].Err, cause) {
		return nil
	}
	entry.root.Store(root.directory)
	entry.closeHost()
	newPath := root.fileSystem.PathJoin(root.path, fmt.Sprintf(refusedSubdirectoryFormat, id.Set, id.Index, time.Now().Unix()))
	if err := errors.Join(h.ctx.Err(), root.verifyDirectory()); err != nil {
		return err
	}
	if err := root.fileSystem.Rename(path, newPath); err != nil {
		return err
	}
	root.logger.Warn("renamed a refused directory, because a move needs its name; delete it to free its space", "former_path", path, "path", newPath)
	return drive.SyncDirectory(root.fileSystem, root.path)
}
