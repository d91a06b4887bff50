package indexfs

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/keyspace"
)

// CheckHasLog rejects an index without any write-ahead log, which Pebble would open without the last writes.
// Both the journal's files and Pebble's own logs of version 1 end in ".log".
func CheckHasLog(names []string) error {
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }) {
		return fmt.Errorf("%w: its write-ahead log is missing", keyspace.ErrCorrupt)
	}
	return nil
}

// markLastLogFlushed precedes Pebble's removal of path. Pebble removes the logs of version 1 once it has flushed them,
// but before it creates the next, so an empty file must satisfy CheckHasLog in between.
func markLastLogFlushed(fileSystem vfs.FS, path string) error {
	if !strings.HasSuffix(path, ".log") {
		return nil
	}
	directory := fileSystem.PathDir(path)
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	if CheckHasLog(slices.DeleteFunc(names, func(name string) bool { return name == fileSystem.PathBase(path) })) == nil {
		return drive.SyncDirectory(fileSystem, directory)
	}
	marker, err := fileSystem.Create(fileSystem.PathJoin(directory, "flushed.log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), drive.SyncDirectory(fileSystem, directory))
}

// FlushVersion1Logs replaces the write-ahead logs of an index with tables, before the ballast or a compaction takes any space.
func FlushVersion1Logs(fileSystem vfs.FS, path string) error {
	obsoleteNames, err := listObsoleteFiles(fileSystem, path)
	for _, name := range obsoleteNames {
		err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(path, name)))
	}
	if err != nil {
		return err
	}
	_, err = listTables(fileSystem, path, false)
	return err
}

// listObsoleteFiles returns the logs that Pebble kept for recycling, and the tables of failed flushes and compactions.
// Pebble itself removes them only after its first flush.
func listObsoleteFiles(fileSystem vfs.FS, path string) ([]string, error) {
	names, err := fileSystem.List(path)
	if err = errors.Join(err, CheckHasLog(names)); err != nil {
		return nil, err
	}
	recorder := &logRecorder{FS: fileSystem}
	tables, err := listTables(recorder, path, true)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool {
		if strings.HasSuffix(name, TableSuffix) {
			return slices.Contains(tables, name)
		}
		return !IsPebbleLog(name) || len(recorder.names) == 0 || slices.Contains(recorder.names, name)
	}), nil
}

// listTables opens an index, which replays its logs, and returns the names of its tables.
func listTables(fileSystem vfs.FS, path string, isReadOnly bool) (names []string, _ error) {
	guard := NewGuard(fileSystem)
	options := NewPebbleOptions(guard, slog.New(slog.DiscardHandler))
	options.ReadOnly, options.ErrorIfNotExists, options.DisableAutomaticCompactions = isReadOnly, true, true
	database, err := pebble.Open(path, options)
	if err != nil {
		return nil, errors.Join(err, guard.GetFailure())
	}
	levels, err := database.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+TableSuffix)
	}
	return names, errors.Join(err, database.Close(), guard.GetFailure())
}

// logRecorder records the logs that Pebble replays.
type logRecorder struct {
	vfs.FS
	names []string
}

func (r *logRecorder) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, ".log") {
		r.names = append(r.names, r.PathBase(path))
	}
	return r.FS.Open(path, options...)
}
