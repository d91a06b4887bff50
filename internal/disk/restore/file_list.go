package restore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/journal"
)

// A clean stop lists the files of the index directory. In a backup that was refreshed in place, all others belong to
// earlier copies. Their numbers do not show that, because a replaced drive numbers its files from 1 again.

// FileListName is the list in the index directory.
const FileListName = "file-list"

// computeFileListChecksum also covers the manifest's tail, so the next open of the index invalidates the list.
func (d *Directory) computeFileListChecksum(lines string) uint64 {
	tailOffset, manifestName, tail := d.Guard.ReadManifestTail(d.getIndexPath())
	return xxh3.Hash(fmt.Appendf(nil, "%d %s %s %s", tailOffset, manifestName, tail, lines))
}

// WriteFileList follows the close of the index. It writes nothing if canWrite, which it calls after the listing, returns false.
func (d *Directory) WriteFileList(canWrite func() (bool, error)) error {
	names, err := d.FS.List(d.getIndexPath())
	if err != nil {
		return err
	}
	if isAllowed, err := canWrite(); !isAllowed {
		return err
	}
	lines := strings.Join(slices.Sorted(slices.Values(names)), "\n")
	file, err := d.FS.Create(d.FS.PathJoin(d.getIndexPath(), FileListName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.LittleEndian.AppendUint64(nil, d.computeFileListChecksum(lines)), lines...))
	return errors.Join(err, file.Close())
}

// readFileList returns nil unless the list is intact and current, and names has all its files.
func (d *Directory) readFileList(names []string) []string {
	content, _ := d.Guard.ReadUnguarded(d.FS.PathJoin(d.getIndexPath(), FileListName), math.MaxInt) // A partial list fails its checksum.
	if len(content) < 8 || binary.LittleEndian.Uint64(content) != d.computeFileListChecksum(string(content[8:])) {
		return nil
	}
	listedNames := strings.Split(string(content[8:]), "\n")
	if len(subtractNames(listedNames, names)) > 0 {
		return nil
	}
	return listedNames
}

func subtractNames(names, excludedNames []string) []string {
	excludedNames = slices.Sorted(slices.Values(excludedNames))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isExcluded := slices.BinarySearch(excludedNames, name)
		return isExcluded
	})
}

// removeUnlistedFiles removes the markers last, because they make SelectSingleCopy repeat an interrupted removal.
func (d *Directory) removeUnlistedFiles(names, listedNames []string) error {
	for _, removesMarkers := range []bool{false, true} {
		for _, name := range subtractNames(names, listedNames) {
			isMarker := strings.HasPrefix(name, indexfs.ManifestMarkerPrefix) || IsCopyMetadata(name) || journal.CountStopMarkers([]string{name}) > 0
			if name == FileListName || isMarker != removesMarkers {
				continue
			}
			if err := d.VerifyOpeningStamp(); err != nil {
				return err
			}
			if err := drive.RemoveFile(d.FS, d.FS.PathJoin(d.getIndexPath(), name)); err != nil {
				return err
			}
		}
		if err := drive.SyncDirectory(d.FS, d.getIndexPath()); err != nil {
			return err
		}
	}
	return nil
}
