package inventory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/system/atomicfile"
)

const (
	// PartialSuffix names the file that holds a manifest until it is complete.
	PartialSuffix = ".partial"
	// CheckpointSuffix names the file that says how much of the partial file is valid.
	CheckpointSuffix = ".checkpoint"

	checkpointVersion  = 1
	checkpointInterval = time.Second
	fileMode           = 0o644
)

// Position is the end of the part of a manifest that has been written.
type Position struct {
	// StartedAt is when the first part began. The manifest reflects every write acknowledged before then.
	StartedAt   time.Time `json:"started_at"`
	LastKey     string    `json:"last_key"`
	ObjectCount int       `json:"objects"`
	Offset      int64     `json:"offset"`
}

// checkpoint is saved only after the partial file has been synced up to Offset.
type checkpoint struct {
	Version int `json:"version"`
	Location
	Format Format `json:"format"`
	Position
}

// Write writes the source's manifest to output. After an error the output is incomplete.
func Write(ctx context.Context, source *Source, format Format, output io.Writer) (Position, error) {
	return writeFrom(ctx, source, format, output, Position{StartedAt: time.Now()}, func(Position) {})
}

func writeFrom(ctx context.Context, source *Source, format Format, output io.Writer, position Position, onWritten func(Position)) (Position, error) {
	syntax := lineSyntaxes[format]
	if position.Offset == 0 {
		if _, err := io.WriteString(output, syntax.header); err != nil {
			return position, err
		}
		position.Offset = int64(len(syntax.header))
	}
	err := scan(ctx, source, position.LastKey, syntax.formatEntries, func(page convertedPage[[]byte]) error {
		if _, err := output.Write(page.value); err != nil {
			return err
		}
		position = Position{position.StartedAt, page.lastKey, position.ObjectCount + page.objectCount, position.Offset + int64(len(page.value))}
		onWritten(position)
		return nil
	})
	return position, err
}

// WriteFile writes the source's manifest to path, which appears or changes
// only once the manifest is complete and synced. With resume, it continues
// from the checkpoint of an interrupted call, if there is one.
func WriteFile(ctx context.Context, source *Source, format Format, path string, resume bool) (Position, error) {
	file, err := openPartialFile(path)
	if err != nil {
		return Position{}, err
	}
	defer file.Close()
	saved := checkpoint{checkpointVersion, source.Location, format, Position{StartedAt: time.Now()}}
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
	position, err := file.appendManifest(ctx, source, saved)
	if err != nil && position.ObjectCount == 0 { // There is nothing to resume.
		return position, errors.Join(err, file.removeCheckpoint(), os.Remove(file.Name()))
	}
	if err != nil {
		return position, fmt.Errorf("%w; %s holds the first %d objects, and --resume continues from there", err, file.Name(), position.ObjectCount)
	}
	return position, file.publish()
}

// partialFile is a manifest in progress, locked against other processes.
type partialFile struct {
	*os.File
	finalPath string
}

func openPartialFile(path string) (partialFile, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return partialFile{}, fmt.Errorf("output %s exists and is not a regular file", path)
	}
	file, err := os.OpenFile(path+PartialSuffix, os.O_CREATE|os.O_WRONLY|os.O_APPEND, fileMode)
	if err != nil {
		return partialFile{}, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return partialFile{}, errors.Join(fmt.Errorf("lock %s, which another process may be writing: %w", file.Name(), err), file.Close())
	}
	return partialFile{file, path}, nil
}

// appendManifest saves checkpoints from another goroutine, so that syncing does not stall the listing.
func (f partialFile) appendManifest(ctx context.Context, source *Source, saved checkpoint) (position Position, err error) {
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
			if latest := written.Swap(nil); latest != nil {
				saved.Position = *latest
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

func (f partialFile) saveCheckpoint(saved checkpoint) error {
	content, err := json.Marshal(saved)
	if err := errors.Join(err, f.Sync()); err != nil {
		return err
	}
	return atomicfile.Replace(f.finalPath+CheckpointSuffix, content, fileMode)
}

// loadCheckpoint sets the position of expected, if there is a checkpoint for the same manifest.
func (f partialFile) loadCheckpoint(expected *checkpoint) error {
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
	case info.Size() < saved.Offset:
		return fmt.Errorf("%s has %d bytes, but its checkpoint covers %d; start again without --resume", f.Name(), info.Size(), saved.Offset)
	}
	expected.Position = saved.Position
	return nil
}

// removeCheckpoint is durable, so that an old checkpoint never describes a newer partial file.
func (f partialFile) removeCheckpoint() error {
	if err := os.Remove(f.finalPath + CheckpointSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.finalPath))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

func (f partialFile) publish() error {
	if err := f.Sync(); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), f.finalPath); err != nil {
		return err
	}
	return f.removeCheckpoint()
}
