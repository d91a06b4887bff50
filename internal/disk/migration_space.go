package disk

import (
	"errors"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/payloadlog"
	"shardwalk/internal/disk/space"
)

// This file finds the space for a migration on a drive without a free byte.

// maxVersion1FlushBytes is more than the tables for the write-ahead logs of a version 1 index, and its new journal.
const maxVersion1FlushBytes = 32 << 20

// replaceIdentity is identity.Write for a drive that may be full. previous may be nil.
func replaceIdentity(fileSystem *drive.FS, path string, previous *identity.Identity, written identity.Identity) error {
	monitor := space.NewMonitor(fileSystem, path)
	if previous != nil && previous.FormatVersion == 1 && monitor.IsExhausted(maxVersion1FlushBytes) {
		// The open that follows reports any other error.
		if err := errors.Join(monitor.CreateBallastDirectory(), flushVersion1Logs(fileSystem, fileSystem.PathJoin(path, identity.IndexDirectory))); drive.IsOutOfSpace(err) {
			return err
		}
	} else if err := identity.Write(fileSystem, path, written); !drive.IsOutOfSpace(err) {
		return err
	}
	// The open that follows may need the last ballast files.
	if previous != nil && identity.Overwrite(fileSystem, path, written) == nil {
		return nil
	}
	if err := monitor.Refresh(payloadlog.MinFileSize, 0); err != nil && !drive.IsOutOfSpace(err) {
		return err
	}
	return identity.Write(&indexFS{FS: fileSystem, space: monitor, files: map[string]*trackedFile{}}, path, written)
}

// flushVersion1Logs replaces the write-ahead logs of an index with tables, before the ballast or a compaction takes any space.
func flushVersion1Logs(fileSystem vfs.FS, path string) error {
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
	if err = errors.Join(err, checkHasLog(names)); err != nil {
		return nil, err
	}
	recorder := &logRecorder{FS: fileSystem}
	tables, err := listTables(recorder, path, true)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool {
		if strings.HasSuffix(name, tableSuffix) {
			return slices.Contains(tables, name)
		}
		return !isPebbleLog(name) || len(recorder.names) == 0 || slices.Contains(recorder.names, name)
	}), nil
}

// listTables opens an index, which replays its logs, and returns the names of its tables.
func listTables(fileSystem vfs.FS, path string, isReadOnly bool) (names []string, _ error) {
	guard := newGuardedFS(fileSystem)
	options := newPebbleOptions(guard, slog.New(slog.DiscardHandler))
	options.ReadOnly, options.ErrorIfNotExists, options.DisableAutomaticCompactions = isReadOnly, true, true
	database, err := pebble.Open(path, options)
	if err != nil {
		return nil, errors.Join(err, guard.getFailure())
	}
	levels, err := database.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+tableSuffix)
	}
	return names, errors.Join(err, database.Close(), guard.getFailure())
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
