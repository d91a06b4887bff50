package disk

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
)

// The root directories of all added nodes have the same identities, so an empty file names the node of each.

const ownerFilePrefix = identity.EntryPrefix + "node-"

func (h *Host) getOwnerFileName() string { return fmt.Sprint(ownerFilePrefix, h.options.Node) }

// checkOwner refuses the root directory of another added node. A drive of an earlier release has no owner file, and is
// judged by the nodes to which the table assigns its disks. needsOwnerFile is set for such a drive if it is this node's or unused.
func (h *Host) checkOwner(root *directory) (needsOwnerFile bool, err error) {
	if root.defaultID.Set != noSet {
		return false, nil
	}
	names, err := root.fileSystem.List(root.path)
	if err != nil || slices.Contains(names, h.getOwnerFileName()) {
		return false, err
	}
	var refusal error
	hasDisks, owners := false, listUsedDirectories(h.options.Layout.GetPlacement().Table)
	for _, name := range names {
		id, isDisk := parseSubdirectoryName(name)
		owner, isAssigned := owners[id]
		switch hasDisks = hasDisks || isDisk; {
		case strings.HasPrefix(name, ownerFilePrefix):
			return false, newForeignDriveError(root, name)
		case isDisk && isAssigned && owner == h.options.Node:
			needsOwnerFile = true
		case isDisk && isAssigned:
			refusal = newForeignDriveError(root, name)
		}
	}
	if needsOwnerFile || !hasDisks {
		return true, nil
	}
	return false, refusal
}

func newForeignDriveError(root *directory, entryName string) error {
	return fmt.Errorf("%w: %s holds %s, and so belongs to another node", identity.ErrRefused, root.path, entryName)
}

// recordOwner writes the owner file if that is due. It ends the boot of a drive that the table has shown to be another node's since the open.
func (h *Host) recordOwner(root *Disk) error {
	needsOwnerFile, err := h.checkOwner(root.directory)
	if errors.Is(err, identity.ErrRefused) {
		root.Reopen(err)
	}
	if !needsOwnerFile || h.options.isDryRun || root.verifyDirectory() != nil {
		return err
	}
	file, err := root.fileSystem.Create(root.fileSystem.PathJoin(root.path, h.getOwnerFileName()), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), drive.SyncDirectory(root.fileSystem, root.path))
	}
	if err != nil {
		// The drive may be full, and the table still shows its owner.
		root.logger.Warn("cannot record the node of a drive", "error", err)
	}
	return nil
}
