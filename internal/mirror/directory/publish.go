package directory

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
)

const otherSpelling = "differs only in letter case or Unicode normalization, which the file system ignores"

// Publish syncs the file system once, so that no power loss can leave a name without its content, and renames the files.
func (d *Directory) Publish(copies []*storage.Written) error {
	d.isSynced.Store(false)
	if err := d.Sync(); err != nil {
		return err
	}
	defer d.isSynced.Store(false)
	slices.SortFunc(copies, func(first, second *storage.Written) int { return strings.Compare(first.Name, second.Name) })
	parent, openName := d.top, ""
	defer func() { d.closeDirectory(parent) }()
	for _, written := range copies {
		parentName := written.Name[:strings.LastIndexByte(written.Name, '/')+1]
		written.Err = d.CheckName(written.Name, written.Size)
		if written.Err == nil && parentName != openName {
			d.closeDirectory(parent)
			if parent, written.Err = d.makePath(parentName); written.Err != nil {
				parent, parentName = d.top, ""
			}
			openName = parentName
		}
		if written.StagedID == 0 { // It is a directory.
			if written.Err == nil && storage.IsMarkerETag(written.ETag) {
				written.Err = d.setMarker(parent, written.Name)
			}
			continue
		}
		if written.Err == nil {
			written.Err = d.renameStaged(parent, written)
		}
		if _, isBlocked := errors.AsType[*storage.BlockedError](written.Err); written.Err != nil && !isBlocked {
			d.removeStaged(written.StagedID)
		}
	}
	return d.syncPublished(copies)
}

// Discard implements storage.Destination.
func (d *Directory) Discard(blocked storage.Written) { d.removeStaged(blocked.StagedID) }

// makePath opens the directory name, and creates what is missing of it.
func (d *Directory) makePath(name string) (int, error) {
	return d.openPath(name, func(parent int, segment, path string) (int, error) {
		child, err := d.openDirectory(parent, segment)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			if err = d.system.MakeDirectory(parent, segment, d.getNewMode(path+"/")); err == nil || errors.Is(err, fs.ErrExist) {
				child, err = d.openDirectory(parent, segment)
			}
			return child, d.wrapError("create", path, err)
		case errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP):
			return absent, &storage.BlockedError{Path: path, FoldsNames: d.foldsNames, Reason: "is a file or a symbolic link, not a directory"}
		case err != nil:
			return absent, d.wrapError("open", path, err)
		}
		isExact, err := d.isSpelledExactly(parent, path)
		if isExact {
			return child, nil
		}
		if d.closeDirectory(child); err == nil {
			return absent, &storage.BlockedError{Path: path, FoldsNames: d.foldsNames, Reason: otherSpelling}
		}
		return absent, d.wrapError("list", path, err)
	})
}

// getNewMode returns the mode, before the umask, of the directory name. The copy of a private directory is private, and
// so is a directory that Peer lacks, such as that of the staged files.
func (d *Directory) getNewMode(name string) uint32 {
	if d.Peer == nil {
		return 0o777
	}
	var stat unix.Stat_t // It stays zero after a failure.
	if name == "" {
		_ = d.system.StatOpen(d.Peer.top, &stat)
	} else {
		_ = d.Peer.withParent("stat", name, func(parent int, base string) error { return d.system.Stat(parent, base, &stat) })
	}
	if !hasType(&stat, unix.S_IFDIR) {
		return privateMode
	}
	return uint32(getPermissions(&stat)) | 0o700
}

func (d *Directory) renameStaged(parent int, written *storage.Written) error {
	stage, stagedBase := d.locateStaged(written.StagedID)
	_, base := splitName(written.Name)
	var stat unix.Stat_t
	switch err := d.system.Stat(parent, base, &stat); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return d.wrapError("stat", written.Name, err)
	case hasType(&stat, unix.S_IFDIR):
		return &storage.BlockedError{Path: written.Name, FoldsNames: d.foldsNames, Reason: "is a directory"}
	case !written.Replaces:
		return &storage.BlockedError{Path: written.Name, FoldsNames: d.foldsNames, Reason: "was created during the sync, or " + otherSpelling}
	case hasType(&stat, unix.S_IFREG): // A private file stays private.
		if err := d.system.SetMode(stage, stagedBase, uint32(getPermissions(&stat))); err != nil && !isRefusedAttribute(err) {
			return d.wrapError("set the mode of", written.Name, err)
		}
	}
	var staged unix.Stat_t
	if err := d.system.Stat(stage, stagedBase, &staged); err != nil {
		return d.wrapError("stat", written.Name, err)
	}
	if err := d.system.Rename(stage, stagedBase, parent, base); err != nil {
		return d.wrapError("rename to", written.Name, err)
	}
	// The rename has set the change time. If another program has been quicker, the ETag stays empty and matches no file.
	if d.system.Stat(parent, base, &stat) == nil && stat.Ino == staged.Ino && stat.Mtim == staged.Mtim {
		written.Object = describeFile(written.Name, &stat).Object
	}
	return nil
}

// Delete implements storage.Destination. It removes a symbolic link, not its target.
func (d *Directory) Delete(_ context.Context, name string) error {
	if err := d.checkTop(); err != nil {
		return err
	}
	defer d.isSynced.Store(false)
	flags := 0
	if strings.HasSuffix(name, "/") {
		flags = unix.AT_REMOVEDIR
	}
	remove := func(parent int, base string) error {
		if err := d.system.Unlink(parent, base, flags); errors.Is(err, fs.ErrExist) {
			return d.removeMarker(parent, base, err)
		} else if err != nil || !d.syncsEachFile {
			return err
		}
		return ignoreUnsupportedSync(d.system.SyncFile(parent))
	}
	switch err := d.withParent("delete", name, remove); {
	case errors.Is(err, storage.ErrNotFound):
		return nil
	case errors.Is(err, fs.ErrExist) || errors.Is(err, unix.EISDIR): // ENOTEMPTY matches ErrExist.
		return storage.Classify(err, storage.ErrChanged)
	default:
		return err
	}
}
