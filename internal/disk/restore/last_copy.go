package restore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/journal"
	"shardwalk/internal/disk/keyspace"
)

// A killed disk leaves no file list. The manifest's tail still names the manifest of the copy that was written last, and that
// index's checkpoint leads to its journal. An open itself removes the tables and payload files that the index does not list.

// listForeignFiles returns those of names that would mislead an open of the last written copy. It changes nothing.
func (d *Directory) listForeignFiles(names []string) ([]string, error) {
	_, tailName, _ := d.Guard.ReadManifestTail(d.getIndexPath())
	foreignNames := indexfs.ListManifestMarkers(names)
	ownIndex := slices.Index(indexfs.ListSelectedManifests(names), tailName)
	if ownIndex < 0 && len(foreignNames) != 1 {
		return nil, fmt.Errorf("%s in %s names none of the selected manifests", indexfs.ManifestTailName, d.getIndexPath())
	}
	foreignNames = slices.Delete(foreignNames, max(ownIndex, 0), max(ownIndex, 0)+1)
	// Pebble would replay the logs of a replaced drive of version 1. An index with a checkpoint has only empty ones. MarkOpen sets the bound again.
	for _, name := range names {
		if indexfs.IsPebbleLog(name) || strings.HasPrefix(name, MarkerBoundPrefix) {
			foreignNames = append(foreignNames, name)
		}
	}
	var anchor journal.Anchor
	err := indexfs.ReadFlushedValue(filteredFS{d.IndexFS, foreignNames}, d.getIndexPath(), keyspace.GetCheckpointKey(), func(value []byte) (err error) {
		anchor, err = d.DecodeAnchor(value)
		return err
	})
	if err != nil {
		return nil, err
	}
	segmentNames, err := journal.ListForeignFiles(journal.Directory{FS: d.IndexFS, Path: d.getIndexPath()}, anchor, d.DecodeSequence)
	return append(foreignNames, segmentNames...), err
}

// filteredFS omits hiddenNames from its listings.
type filteredFS struct {
	vfs.FS
	hiddenNames []string
}

func (f filteredFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return subtractNames(names, f.hiddenNames), err
}

func (f filteredFS) Unwrap() vfs.FS { return f.FS }
