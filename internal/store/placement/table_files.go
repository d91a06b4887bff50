package placement

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
)

// tableFiles keeps the tables that no drive can keep, and the node's refusals of others. Without a directory it keeps nothing.
type tableFiles struct {
	fileSystem vfs.FS
	directory  string
	clusterID  [16]byte
	layout     *layout.Layout
	logger     *slog.Logger
}

type loadedTable struct {
	*layout.Table
	encoded []byte
}

// selectNewest returns the newest of saved, or nil. Of two that conflict, it prefers one that the node has not
// refused before, then the one with the later recovery, and then the one that more drives can serve under.
func (f *tableFiles) selectNewest(saved []loadedTable) (*layout.Table, []byte) {
	countConflicts := func(table loadedTable) int {
		return len(slices.DeleteFunc(slices.Clone(saved), func(other loadedTable) bool { return !other.ConflictsWith(table.Lineage) }))
	}
	if accepted := slices.DeleteFunc(slices.Clone(saved), f.wasRefused); len(accepted) > 0 {
		saved = accepted
	}
	var newest loadedTable
	for _, table := range saved {
		if newest.Table == nil || newest.Precedes(table.Lineage) || newest.ConflictsWith(table.Lineage) &&
			cmp.Or(cmp.Compare(newest.GetBranch().Generation, table.GetBranch().Generation), countConflicts(table)-countConflicts(newest)) < 0 {
			newest = table
		}
	}
	return newest.Table, newest.encoded
}

// getRefusalPath names the empty file which says that the node has refused a directory with the lineage of table.
func (f *tableFiles) getRefusalPath(table *layout.Table) string {
	return f.getPath(fmt.Sprint("-refused-", table.GetLineageID(), "-", table.Version))
}

func (f *tableFiles) wasRefused(table loadedTable) bool {
	_, err := f.fileSystem.Stat(f.getRefusalPath(table.Table))
	return f.directory != "" && err == nil
}

func (f *tableFiles) getPath(suffix string) string {
	return f.fileSystem.PathJoin(f.directory, fmt.Sprintf("placement-%x%s.json.gz", f.clusterID, suffix))
}

// getSuccessorPath names the file with the table that has superseded the node's lineage.
func (f *tableFiles) getSuccessorPath() string {
	return f.getPath(fmt.Sprint("-supersedes-", f.layout.GetPlacement().GetBranch().ID))
}

// readTable returns nil if the file cannot be read. The node then fetches the table from its peers.
func (f *tableFiles) readTable(path string) (*layout.Table, []byte) {
	if f.directory == "" {
		return nil, nil
	}
	file, err := f.fileSystem.Open(path)
	if err != nil {
		return nil, nil
	}
	defer file.Close()
	encoded, _ := io.ReadAll(file) // A partial file does not decode.
	table, err := decodeTable(f.layout, encoded)
	if err != nil {
		f.logger.Warn("ignoring a saved placement table", "error", err)
		return nil, nil
	}
	return table, encoded
}

func (f *tableFiles) writeTable(path string, encoded []byte) error {
	fileSystem, temporaryPath := f.fileSystem, path+".tmp"
	if f.directory == "" {
		return nil
	}
	if err := fileSystem.MkdirAll(f.directory, 0o700); err != nil {
		return err
	}
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(encoded)) // A vfs.File may modify its argument.
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(temporaryPath, path),
		drive.SyncDirectory(fileSystem, f.directory), drive.SyncDirectory(fileSystem, fileSystem.PathDir(f.directory)))
}
