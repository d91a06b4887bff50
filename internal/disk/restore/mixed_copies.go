package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/disk/payloadlog"
)

// This file handles a directory with the files of two copies of a disk. Files of the same name are those of the copy that
// was written last, and all others stay, so Pebble could open one copy's index on the other's journal and payloads.
// A backup that was extracted over a disk is refused. One that was refreshed in place opens as its last copy.

const (
	// MarkerBoundPrefix starts the name of the empty file which says that all manifest markers below its number were durably removed.
	MarkerBoundPrefix = "min-marker-"
	// OpenMarkerPrefix starts the name of the empty file that has the creation time of the last open's manifest marker. No copy keeps that time.
	OpenMarkerPrefix = "opened-"
)

// IsCopyMetadata reports whether name is a file that only tells copies apart, and that an open disk therefore does not need.
func IsCopyMetadata(name string) bool {
	return name == FileListName || strings.HasPrefix(name, MarkerBoundPrefix) || strings.HasPrefix(name, OpenMarkerPrefix) || strings.HasPrefix(name, creationStampPrefix)
}

func newTwoCopiesError(path string) error {
	return fmt.Errorf("%w: %s has the files of two copies of the disk; move its content elsewhere, and then restore the backup into the empty directory; "+
		"if that was done, the backup itself kept the files of a replaced drive when it was refreshed", identity.ErrRefused, path)
}

// CheckIdentityVersion fails if the index in path has a file of a later format than found. A conversion rewrites the identity before it creates that.
// Versions 1 and 2 have no file that tells copies apart, so it also checks the times of their markers, and stamps an index with two as a copy.
func CheckIdentityVersion(fileSystem vfs.FS, path string, found *identity.Identity) error {
	laterPrefixByVersion := map[int]string{1: payloadlog.FilePrefix, 2: indexfs.ManifestTailName}
	if found == nil || laterPrefixByVersion[found.FormatVersion] == "" {
		return nil
	}
	indexPath := fileSystem.PathJoin(path, identity.IndexDirectory)
	names, _ := fileSystem.List(indexPath) // The open reports this error.
	if hasMarkerFromBackup(fileSystem, indexPath, names) || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, laterPrefixByVersion[found.FormatVersion]) }) {
		return newTwoCopiesError(path)
	}
	if len(indexfs.ListManifestMarkers(names)) > 1 {
		return StampAsCopy(fileSystem, indexPath)
	}
	return nil
}

// SelectSingleCopy takes the names in the index directory, and returns those that remain. It changes nothing if it refuses the directory.
func (d *Directory) SelectSingleCopy(names []string) ([]string, error) {
	markers, bounds := drive.ParseFileNumbers(names, indexfs.ManifestMarkerPrefix), drive.ParseFileNumbers(names, MarkerBoundPrefix)
	openTimes := drive.ParseFileNumbers(names, OpenMarkerPrefix)
	if max(len(markers), len(openTimes), journal.CountStopMarkers(names)) < 2 {
		return names, nil
	}
	wasOpenedHere := d.WasOpenedHere(names)
	// A crash can leave two manifest markers too, but none below the bound.
	hasTwoIndexes := len(markers) > 1 && len(bounds) > 0 && markers[0] < slices.Max(bounds)
	_, tailName, _ := d.Guard.ReadManifestTail(d.getIndexPath())
	var tailErr error
	if tailName == "" {
		if _, tailErr = d.Guard.ReadUnguarded(d.FS.PathJoin(d.getIndexPath(), indexfs.ManifestTailName), indexfs.ManifestTailSize); tailErr == nil {
			_, tailName, _ = d.Guard.ReadManifestTail(d.getIndexPath())
		} else if drive.IsAbsence(tailErr) {
			tailErr = nil
		}
	}
	isTailOutdated := isManifestTailOutdated(names, tailName)
	switch listedNames := d.readFileList(names); {
	case listedNames != nil && !wasOpenedHere:
		return listedNames, d.removeUnlistedFiles(names, listedNames)
	case listedNames != nil && len(openTimes) > max(len(drive.ParseFileNumbers(listedNames, OpenMarkerPrefix)), 1),
		wasOpenedHere && (isTailOutdated || len(bounds) > 0 && markers[0] < slices.Max(bounds)):
		return nil, newTwoCopiesError(d.Path)
	case hasTwoIndexes && tailErr != nil:
		// A read error that lasts counts as damage.
		return nil, fmt.Errorf("%w: %s has the files of two copies of the disk, and its %s, which names the later one, is unreadable: %w", identity.ErrRefused, d.Path, indexfs.ManifestTailName, tailErr)
	case tailName == "" && tailErr == nil && (hasTwoIndexes || len(markers) > 1 && len(openTimes) > 0 && !wasOpenedHere):
		// Without a bound, a copy of a crashed disk looks the same. The disk is faulted until its set can heal it.
		return nil, fmt.Errorf("%w: %s has the files of two copies of the disk, and its %s, which names the later one, is missing or damaged", keyspace.ErrCorrupt, d.Path, indexfs.ManifestTailName)
	case tailErr != nil && len(markers) > 1 && !wasOpenedHere:
		// Without a bound, only the tail tells two indexes from a crash.
		return nil, tailErr
	case len(openTimes) > 1 || len(openTimes) == 1 && !wasOpenedHere:
		// The open reports damage in the copy that Pebble selects by itself.
		switch foreignNames, err := d.listForeignFiles(names); {
		case err == nil:
			ownNames := subtractNames(names, foreignNames)
			return ownNames, d.removeUnlistedFiles(names, ownNames)
		case errors.Is(err, journal.ErrAmbiguous):
			return nil, newTwoCopiesError(d.Path)
		case hasTwoIndexes && drive.FindFailedRead(err) != nil:
			return nil, err
		}
	}
	if isTailOutdated {
		return nil, newTwoCopiesError(d.Path)
	}
	return names, nil
}

// WasOpenedHere reports whether one of names is a file that an open created, and no copy of it. The manifest marker serves
// without a creation stamp, but only until Pebble replaces it while the disk runs.
func (d *Directory) WasOpenedHere(names []string) bool {
	openTimes := drive.ParseFileNumbers(names, OpenMarkerPrefix)
	return len(d.ReadCreationStamps(names).Own) > 0 || slices.ContainsFunc(indexfs.ListManifestMarkers(names), func(name string) bool {
		creationTime, err := d.readCreationTime(name)
		return err == nil && slices.Contains(openTimes, creationTime)
	})
}

// isManifestTailOutdated reports whether one marker among names selects the manifest of the last written copy, and another a later one.
// No crash causes that, because the tail of a manifest is synced before its marker is created.
func isManifestTailOutdated(names []string, tailName string) bool {
	selectedNames := indexfs.ListSelectedManifests(names)
	return slices.Contains(selectedNames, tailName) && tailName != selectedNames[len(selectedNames)-1]
}

// readCreationTime returns that of a file in the index directory, in Unix nanoseconds.
func (d *Directory) readCreationTime(name string) (uint64, error) {
	times, err := ReadFileTimes(d.FS, d.FS.PathJoin(d.getIndexPath(), name))
	return uint64(times.Creation.UnixNano()), err
}

// FileTimes has the change time as creation on a file system without creation times.
type FileTimes struct{ Creation, Modification time.Time }

// ReadFileTimes returns the times of the file at path.
func ReadFileTimes(fileSystem vfs.FS, path string) (FileTimes, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return FileTimes{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return FileTimes{}, err
	}
	creationTime, err := drive.GetCreationTime(file)
	return FileTimes{cmp.Or(creationTime, drive.GetChangeTime(info)), info.ModTime()}, err
}

// hasMarkerFromBackup reports whether Pebble created the last manifest marker in this directory, and an earlier one arrived
// afterwards with its old modification time. After a crash the earlier one is older, and in a restored backup both are copies.
func hasMarkerFromBackup(fileSystem vfs.FS, indexPath string, names []string) bool {
	markers := indexfs.ListManifestMarkers(names)
	if len(markers) < 2 {
		return false
	}
	last, err := ReadFileTimes(fileSystem, fileSystem.PathJoin(indexPath, markers[len(markers)-1]))
	return err == nil && !last.Modification.Before(last.Creation) && slices.ContainsFunc(markers, func(name string) bool {
		earlier, err := ReadFileTimes(fileSystem, fileSystem.PathJoin(indexPath, name))
		return err == nil && earlier.Creation.After(last.Creation) && earlier.Modification.Before(last.Modification)
	})
}

// MarkOpen follows each open of the database, and takes the stamps from before it.
func (d *Directory) MarkOpen(found Stamps) error {
	names, err := d.FS.List(d.getIndexPath())
	markers := drive.ParseFileNumbers(names, indexfs.ManifestMarkerPrefix)
	if err != nil || len(markers) == 0 {
		return err
	}
	if err := drive.SyncDirectory(d.FS, d.getIndexPath()); err != nil {
		return err
	}
	creationTime, err := d.readCreationTime(slices.Max(indexfs.ListManifestMarkers(names)))
	return errors.Join(err, d.setFileNumber(names, MarkerBoundPrefix, markers[0]), d.setFileNumber(names, OpenMarkerPrefix, creationTime), d.renewCreationStamp(found))
}

// setFileNumber renames all empty files among names that start with prefix to the one with number, or creates that.
func (d *Directory) setFileNumber(names []string, prefix string, number uint64) (err error) {
	getPath := func(number uint64) string { return d.FS.PathJoin(d.getIndexPath(), fmt.Sprint(prefix, number)) }
	oldNumbers := drive.ParseFileNumbers(names, prefix)
	for _, old := range oldNumbers {
		if old != number {
			err = errors.Join(err, d.FS.Rename(getPath(old), getPath(number)))
		}
	}
	if len(oldNumbers) > 0 {
		return err
	}
	return drive.CreateEmptyFile(d.FS, getPath(number))
}
