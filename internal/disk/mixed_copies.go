package disk

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/journal"
)

// This file detects a backup that was extracted over a later state of the disk. The later files have other names and
// stay, so Pebble would open the later index on the backup's journal and payloads.

const (
	// manifestMarkerPrefix starts the name of the file that selects Pebble's manifest. Each open raises its number.
	manifestMarkerPrefix = "marker.manifest."
	// markerBoundPrefix starts the name of the empty file which says that all manifest markers below its number were durably removed.
	markerBoundPrefix = "min-marker-"
)

// parseFileNumbers returns the numbers that follow prefix in names, in ascending order.
func parseFileNumbers(names []string, prefix string) (numbers []uint64) {
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, prefix+"%d", &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// checkSingleCopy fails if names, which are those in the index directory, show that an older copy was written over a newer one.
func (d *Disk) checkSingleCopy(names []string) error {
	markers, bounds := parseFileNumbers(names, manifestMarkerPrefix), parseFileNumbers(names, markerBoundPrefix)
	// A crash can leave two manifest markers too. Earlier releases wrote no bound, so only their stop markers tell the difference.
	hasTwoCopies := len(markers) > 1 && (len(bounds) > 0 && markers[0] < slices.Max(bounds) || journal.CountStopMarkers(names) > 1)
	if hasTwoCopies && d.isManifestTailOutdated(names) {
		return fmt.Errorf("%w: %s has the files of two copies of the disk; move its content elsewhere, and then restore the backup into the empty directory; "+
			"if that was done, the backup itself kept the files of a replaced drive when it was refreshed",
			ErrRefused, d.path)
	}
	return nil
}

// isManifestTailOutdated reports whether a marker among names selects a later manifest than the last written copy of the disk had.
// Otherwise the files of the older copy are merely obsolete, as in a backup that was refreshed in place.
func (d *Disk) isManifestTailOutdated(names []string) bool {
	var selectedNames []string
	for _, name := range names {
		if strings.HasPrefix(name, manifestMarkerPrefix) {
			selectedNames = append(selectedNames, name[strings.LastIndex(name, ".")+1:])
		}
	}
	_, tailName, _ := d.guard.readManifestTail(d.getIndexPath())
	copied, selected := parseFileNumbers([]string{tailName}, manifestPrefix), parseFileNumbers(selectedNames, manifestPrefix)
	return len(copied) > 0 && len(selected) > 0 && copied[0] < slices.Max(selected)
}

// raiseMarkerBound follows each open of the database.
func (d *Disk) raiseMarkerBound() error {
	directory := d.getIndexPath()
	getBoundPath := func(bound uint64) string {
		return d.fileSystem.PathJoin(directory, fmt.Sprint(markerBoundPrefix, bound))
	}
	names, err := d.fileSystem.List(directory)
	markers, bounds := parseFileNumbers(names, manifestMarkerPrefix), parseFileNumbers(names, markerBoundPrefix)
	if err != nil || len(markers) == 0 {
		return err
	}
	if err := drive.SyncDirectory(d.fileSystem, directory); err != nil {
		return err
	}
	if len(bounds) > 0 {
		return d.fileSystem.Rename(getBoundPath(bounds[0]), getBoundPath(markers[0]))
	}
	file, err := d.fileSystem.Create(getBoundPath(markers[0]), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
