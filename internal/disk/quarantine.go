package disk

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/payloadlog"
)

// quarantineIndex renames the index, if there is one. The next open takes over its payloads.
func quarantineIndex(fileSystem vfs.FS, path string) error {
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

// quarantinedFile is a file of a quarantined index.
type quarantinedFile struct {
	path string
	size uint64
}

// trimQuarantine returns the files with payloads of the indexes that are quarantined in parent.
// It deletes the other files if healing may need their space.
func (d *Disk) trimQuarantine(parent string) (payloadFiles []quarantinedFile, _ error) {
	directory := d.fileSystem.PathJoin(parent, identity.QuarantineDirectory)
	names, err := d.fileSystem.List(directory)
	if err != nil {
		if drive.IgnoreNotExist(err) != nil && drive.IsUnlistable(d.fileSystem, directory) {
			return nil, d.checkInaccessibleEntry(err)
		}
		return nil, drive.IgnoreNotExist(err)
	}
	var otherPaths []string
	var otherBytes uint64
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := d.fileSystem.PathJoin(directory, name)
		info, err := d.fileSystem.Stat(path)
		if err != nil {
			info, err = d.fileSystem.Stat(path) // Only a persistent error discards a file.
		}
		if err != nil {
			if err := d.checkInaccessibleEntry(err); err != nil {
				return nil, err
			}
			continue
		} else if info.IsDir() {
			continue
		}
		file := quarantinedFile{path, uint64(info.Size())}
		if hasPayloads, err := d.convertQuarantinedFile(&file); err != nil {
			return nil, err
		} else if hasPayloads {
			payloadFiles = append(payloadFiles, file)
		} else {
			otherPaths, otherBytes = append(otherPaths, path), otherBytes+file.size
		}
	}
	if d.space.GetUsableBytes() < 4*otherBytes {
		for _, path := range otherPaths {
			err = errors.Join(err, d.fileSystem.Remove(path))
		}
	}
	laterFiles, laterErr := d.trimQuarantine(directory)
	return append(payloadFiles, laterFiles...), errors.Join(err, laterErr)
}

// checkInaccessibleEntry returns nil if the open may skip a quarantined file or directory whose lookup has failed with lookupErr.
// Only fsck can remove such an entry, so only the first boot of the new index waits for it. Each later one looks again.
func (d *Disk) checkInaccessibleEntry(lookupErr error) error {
	d.countReadError(lookupErr)
	if wasIndexOpened(d.fileSystem, d.path) {
		return d.verifyOpeningStamp()
	}
	return d.checkSalvageRead(lookupErr)
}

// adoptPayloadFiles moves files into the payload log, and schedules their scan. It lists them first, because an
// open deletes unlisted files. A crash in between leaves only the numbers of missing files without a payload.
func (d *Disk) adoptPayloadFiles(files []quarantinedFile) error {
	if len(files) == 0 {
		return nil
	}
	var firstNumber uint64
	_, err := d.waitForMutation(d.guard.Context(), 0, func(b *batch) error {
		firstNumber = d.payloads.GetActiveFile().Number + 1
		if err := b.rotatePayloadLogTo(firstNumber+uint64(len(files)), 0); err != nil {
			return err
		}
		for index, file := range files {
			added := payloadlog.File{Number: firstNumber + uint64(index), Size: file.size}
			d.payloads.AddSealedFile(added)
			b.garbageBytes += added.Size // The collector corrects this estimate.
			b.set(added.EncodeKey(), added.EncodeValue())
		}
		b.setMetadata(salvageStageName, []byte{salvageScanning})
		return nil
	})
	for index := 0; index < len(files) && err == nil; index++ {
		err = d.indexFS.Rename(files[index].path, d.payloads.GetPath(firstNumber+uint64(index)))
	}
	if err = errors.Join(err, drive.SyncDirectory(d.fileSystem, d.getIndexPath())); err != nil {
		return err
	}
	// Only the first quarantined index was ever complete.
	directory := d.fileSystem.PathJoin(d.path, identity.QuarantineDirectory)
	d.logFailedRemoval(d.fileSystem.RemoveAll(d.fileSystem.PathJoin(directory, identity.QuarantineDirectory)))
	return drive.SyncDirectory(d.fileSystem, directory)
}
