package inventory

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/system/atomicfile"
)

const (
	// PartialSuffix names the file that holds a manifest until it is complete.
	PartialSuffix = ".partial"
	// CheckpointSuffix names the file that says how much of the partial file is valid.
	CheckpointSuffix = ".checkpoint"

	checkpointVersion  = 3
	checkpointInterval = time.Second
	fileMode           = 0o644
)

var errOtherOrigin = errors.New("the checkpoint may belong to another bucket of this name")

// Position is the end of the part of a manifest that has been written.
type Position struct {
	// StartedAt is when the first part began. The manifest reflects every write acknowledged before then.
	StartedAt time.Time `json:"started_at"`
	LastKey   string    `json:"last_key"`
	Offset    int64     `json:"offset"`
	keySummary
}

// checkpoint is saved only after the partial file has been synced up to Offset.
type checkpoint struct {
	Version int `json:"version"`
	Location
	bucketOrigin
	Format Format `json:"format"`
	// Filter is compared in its JSON form, and is absent if it selects all objects.
	Filter json.RawMessage `json:"filter,omitempty"`
	Position
	// StoreStartedAt is PassEnd.StartedAt of the first part. Checkpoints of release 0.3.2 lack it.
	StoreStartedAt time.Time `json:"store_started_at,omitzero"`
}

// Write writes the source's manifest to output. After an error the output is incomplete.
//
// An output that is redirected to a file gets a scope file if its directory is writable, which a
// redirection does not require. Diff reports the absence of that file if it matters.
func Write(ctx context.Context, source *Source, format Format, output io.Writer) (Position, error) {
	path, isRedirected := findRedirectionTarget(output)
	if isRedirected {
		source.replaced, _ = readChangedSummaries(getScopePath(path))
		_ = removeScopeFile(path)
	}
	// Only a scope record can pass on the changes.
	source.TracksChanges = source.TracksChanges || isRedirected || format == Parquet
	position, err := writeFrom(ctx, source, format, output, Position{StartedAt: time.Now()}, func(Position) {})
	if err == nil && isRedirected && format != Parquet {
		_ = source.writeScopeFile(path, path, position.keySummary)
	}
	return position, err
}

func writeFrom(ctx context.Context, source *Source, format Format, output io.Writer, position Position, onWritten func(Position)) (Position, error) {
	if format.IsBinary() {
		writeManifest := writeParquet
		if format == Arrow {
			writeManifest = writeArrow
		}
		var err error
		position.keySummary, err = writeManifest(ctx, source, output)
		return position, err
	}
	syntax := lineSyntaxes[format]
	if position.Offset == 0 {
		if _, err := io.WriteString(output, syntax.header); err != nil {
			return position, err
		}
		position.Offset = int64(len(syntax.header))
	}
	err := scan(ctx, source, position.LastKey, syntax.formatEntries, func(run convertedRun[*[]byte]) error {
		defer lineBufferPool.Put(run.value)
		if _, err := output.Write(*run.value); err != nil {
			return err
		}
		position.LastKey, position.Offset = run.lastKey, position.Offset+int64(len(*run.value))
		position.addSummary(run.selected)
		onWritten(position)
		return nil
	})
	return position, err
}

// WriteFile writes the source's manifest to path, which appears or changes
// only once the manifest is complete and synced. With resume, it continues
// from the checkpoint of an interrupted call, if there is one.
func WriteFile(ctx context.Context, source *Source, format Format, path string, resume bool) (Position, error) {
	if resume && format.IsBinary() {
		return Position{}, errors.New("an Arrow or a Parquet manifest cannot be resumed; leave out --resume, or use another format")
	}
	filter, err := json.Marshal(source.Filter)
	if err != nil {
		return Position{}, err
	}
	file, err := OpenPartialFile(path)
	if err != nil {
		return Position{}, err
	}
	defer file.Close()
	saved := checkpoint{checkpointVersion, source.Location, bucketOrigin{}, format, bytes.TrimPrefix(filter, []byte("{}")), Position{StartedAt: time.Now()}, time.Time{}}
	if resume {
		err = file.loadCheckpoint(&saved)
	} else {
		err = file.removeCheckpoint()
	}
	if err == nil {
		err = file.Truncate(saved.Offset)
	}
	if err != nil {
		return Position{}, err
	}
	if source.TracksChanges = true; saved.LastKey != "" {
		source.resumed = &saved
		defer func() { source.resumed = nil }()
	}
	position, err := file.appendManifest(ctx, source, saved)
	if errors.Is(err, errOtherOrigin) {
		return position, err
	}
	if err != nil && (position.ObjectCount == 0 || saved.Format.IsBinary()) { // There is nothing to resume.
		return position, errors.Join(err, file.removeCheckpoint(), os.Remove(file.Name()))
	}
	if err != nil {
		return position, fmt.Errorf("%w; %s holds the first %d objects, and --resume continues from there", err, file.Name(), position.ObjectCount)
	}
	if format == Parquet {
		return position, file.Publish()
	}
	// The record comes first, because a job may read the manifest as soon as it appears. The rows are synced by now, so only the
	// rename lies between the two. An earlier manifest beside the new record does not match its digests.
	source.replaced, _ = readChangedSummaries(getScopePath(file.finalPath))
	if err := source.writeScopeFile(file.finalPath, file.Name(), position.keySummary); err != nil {
		return position, err
	}
	return position, file.Publish()
}

// PartialFile is an output file in progress, locked against other processes.
type PartialFile struct {
	*os.File
	finalPath string
}

// appendManifest saves checkpoints from another goroutine, so that syncing does not stall the listing.
func (f PartialFile) appendManifest(ctx context.Context, source *Source, saved checkpoint) (position Position, err error) {
	var written atomic.Pointer[Position]
	group, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	start := saved.Position
	group.Go(func() (err error) {
		defer close(finished)
		position, err = writeFrom(ctx, source, saved.Format, f, start, func(position Position) { written.Store(&position) })
		return err
	})
	group.Go(func() error {
		for isFinished := false; !isFinished; {
			select {
			case <-finished:
				isFinished = true
			case <-time.After(checkpointInterval):
			}
			latest := written.Swap(nil)
			if err := f.Sync(); err != nil {
				return err
			}
			if latest != nil {
				saved.Position, saved.bucketOrigin, saved.StoreStartedAt = *latest, source.origin, source.end.StartedAt
				if err := f.saveCheckpoint(saved); err != nil {
					return err
				}
			}
		}
		return nil
	})
	err = group.Wait()
	return position, err
}

func (f PartialFile) saveCheckpoint(saved checkpoint) error {
	content, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return atomicfile.Replace(f.finalPath+CheckpointSuffix, content, fileMode)
}

// loadCheckpoint sets the position of expected, if there is a checkpoint for the same manifest.
func (f PartialFile) loadCheckpoint(expected *checkpoint) error {
	path := f.finalPath + CheckpointSuffix
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	info, statErr := f.Stat()
	if err := errors.Join(err, statErr); err != nil {
		return err
	}
	var saved checkpoint
	switch err := json.Unmarshal(content, &saved); {
	case err != nil || saved.Version != checkpointVersion:
		return fmt.Errorf("%s is not a checkpoint of version %d; start again without --resume", path, checkpointVersion)
	case saved.Location != expected.Location || saved.Format != expected.Format:
		return fmt.Errorf("%s belongs to a %s manifest of %s, not a %s manifest of %s", path, saved.Format, saved.Location, expected.Format, expected.Location)
	case !bytes.Equal(saved.Filter, expected.Filter):
		return fmt.Errorf("%s belongs to a manifest with the filter %q, not %q", path, saved.Filter, expected.Filter)
	case info.Size() < saved.Offset:
		return fmt.Errorf("%s has %d bytes, but its checkpoint covers %d; start again without --resume", f.Name(), info.Size(), saved.Offset)
	}
	expected.Position, expected.bucketOrigin, expected.StoreStartedAt = saved.Position, saved.bucketOrigin, saved.StoreStartedAt
	return nil
}

// removeCheckpoint is durable, so that an old checkpoint never describes a newer partial file.
func (f PartialFile) removeCheckpoint() error {
	if err := os.Remove(f.finalPath + CheckpointSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.syncDirectory()
}

func (f PartialFile) syncDirectory() error {
	directory, err := os.Open(filepath.Dir(f.finalPath))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// Publish syncs the file and gives it its final name.
func (f PartialFile) Publish() error {
	if err := f.Sync(); err != nil {
		return err
	}
	// After the rename, a checkpoint may be that of the next run.
	if err := f.removeCheckpoint(); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), f.finalPath); err != nil {
		return err
	}
	return f.syncDirectory()
}
