package salvage

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
)

// QuarantineIndex renames the index, if there is one. The next open takes over its payloads.
func QuarantineIndex(fileSystem vfs.FS, path string) error {
	indexPath := fileSystem.PathJoin(path, identity.IndexDirectory)
	_, err := fileSystem.Stat(indexPath)
	if err != nil {
		return drive.IgnoreNotExist(err)
	}
	// An earlier quarantined index may still have payloads too, so this one moves into it.
	for err == nil {
		path = fileSystem.PathJoin(path, identity.QuarantineDirectory)
		_, err = fileSystem.Stat(path)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileSystem.Rename(indexPath, path)
}

// QuarantinedFile is a file of a quarantined index.
type QuarantinedFile struct {
	Path string
	Size uint64
}

// TrimQuarantine returns the files with payloads of the indexes that are quarantined in parent.
// It deletes the other files if healing may need their space.
func (r *Reader) TrimQuarantine(parent string) (payloadFiles []QuarantinedFile, _ error) {
	directory := r.FS.PathJoin(parent, identity.QuarantineDirectory)
	names, err := r.FS.List(directory)
	if err != nil {
		if drive.IgnoreNotExist(err) != nil && drive.IsUnlistable(r.FS, directory) {
			return nil, r.CheckInaccessibleEntry(err)
		}
		return nil, drive.IgnoreNotExist(err)
	}
	var otherPaths []string
	var otherBytes uint64
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := r.FS.PathJoin(directory, name)
		info, err := r.FS.Stat(path)
		if err != nil {
			info, err = r.FS.Stat(path) // Only a persistent error discards a file.
		}
		if err != nil {
			if err := r.CheckInaccessibleEntry(err); err != nil {
				return nil, err
			}
			continue
		} else if info.IsDir() {
			continue
		}
		file := QuarantinedFile{path, uint64(info.Size())}
		if hasPayloads, err := r.convertQuarantinedFile(&file); err != nil {
			return nil, err
		} else if hasPayloads {
			payloadFiles = append(payloadFiles, file)
		} else {
			otherPaths, otherBytes = append(otherPaths, path), otherBytes+file.Size
		}
	}
	if r.Space.GetUsableBytes() < 4*otherBytes {
		for _, path := range otherPaths {
			err = errors.Join(err, r.FS.Remove(path))
		}
	}
	laterFiles, laterErr := r.TrimQuarantine(directory)
	return append(payloadFiles, laterFiles...), errors.Join(err, laterErr)
}
