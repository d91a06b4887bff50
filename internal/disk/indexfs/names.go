package indexfs

import (
	"slices"
	"strings"
)

// ManifestPrefix starts the name of each of Pebble's manifests.
const ManifestPrefix = "MANIFEST-"

// ManifestTailName is the file with a copy of the last sector of the manifest.
const ManifestTailName = "manifest-tail"

// ManifestMarkerPrefix starts the name of the file that selects Pebble's manifest. Each open raises its number.
const ManifestMarkerPrefix = "marker.manifest."

// TableSuffix ends the name of each of Pebble's tables.
const TableSuffix = ".sst"

// isOpeningFile reports whether each open of the index replaces the file with the given name.
func isOpeningFile(name string) bool {
	return strings.HasPrefix(name, ManifestPrefix) || strings.HasPrefix(name, "OPTIONS-") || strings.HasPrefix(name, "marker.") || IsPebbleLog(name)
}

// IsPebbleLog reports whether name is that of a write-ahead log of Pebble.
func IsPebbleLog(name string) bool { return strings.TrimLeft(name, "0123456789") == ".log" }

// ListManifestMarkers returns the markers among names, oldest first. Pebble pads their numbers.
func ListManifestMarkers(names []string) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasPrefix(name, ManifestMarkerPrefix) })
}

// ListSelectedManifests returns the names of the manifests that the markers among names select, in the order of the markers.
func ListSelectedManifests(names []string) (selectedNames []string) {
	for _, name := range ListManifestMarkers(names) {
		selectedNames = append(selectedNames, name[strings.LastIndex(name, ".")+1:])
	}
	return selectedNames
}
