package shardfiles

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// A generation is a tree of 256 subdirectories. If one of them becomes unusable, the next boot writes to a new
// generation, and the shards that it cannot read are rebuilt there (I18). Earlier generations are still read and are
// never renamed: a wrong owner or mode often affects all disks at once, and an operator can correct it.

// maxGenerationCount bounds the lookups of a read on a drive whose new directories fail too.
const maxGenerationCount = 8

// ListGenerationPaths returns the path of each generation that may have files.
func (s *Store) ListGenerationPaths() (paths []string) {
	for generation := range s.generation + 1 {
		paths = append(paths, s.GetGenerationPath(generation))
	}
	return paths
}

// GetGenerationPath returns the root for generation 0, and a directory in it for any other.
func (s *Store) GetGenerationPath(generation int) string {
	if generation == 0 {
		return s.root
	}
	return s.fileSystem.PathJoin(s.root, fmt.Sprintf("generation-%d", generation))
}

// LoadGeneration selects the latest generation. It precedes every other method.
func (s *Store) LoadGeneration() error {
	names, err := s.fileSystem.List(s.root)
	for generation := 1; generation < maxGenerationCount; generation++ {
		if slices.Contains(names, s.fileSystem.PathBase(s.GetGenerationPath(generation))) {
			s.generation = generation
		}
	}
	return drive.IgnoreNotExist(err)
}

// getDirectory returns the directory of a write's shard files. The last byte of a write id is random.
func (s *Store) getDirectory(generation int, id record.WriteID) string {
	return s.fileSystem.PathJoin(s.GetGenerationPath(generation), fmt.Sprintf("%02x", id[len(id)-1]))
}

// GetPath returns the path of the segment index of write id in generation.
func (s *Store) GetPath(generation int, id record.WriteID, index uint32) string {
	return s.fileSystem.PathJoin(s.getDirectory(generation, id), fmt.Sprintf("%s-%d", id, index))
}

// FindPath returns the path of a file in the latest generation in which it is accessible. Otherwise it prefers one
// in which the file may exist, so that a read fails without reporting its absence.
func (s *Store) FindPath(id record.WriteID, index uint32) string {
	fallback := s.GetPath(s.generation, id, index)
	for generation := s.generation; s.generation > 0 && generation >= 0; generation-- {
		path := s.GetPath(generation, id, index)
		if _, err := s.fileSystem.Stat(path); err == nil {
			return path
		} else if !drive.IsAbsence(err) {
			fallback = path
		}
	}
	return fallback
}

// VisitDirectories calls visit with each subdirectory and the names in it. It counts and skips those that are unreadable.
func (s *Store) VisitDirectories(visit func(directory string, names []string) error) error {
	listNames := func(directory string) []string {
		names, err := s.fileSystem.List(directory)
		if drive.IgnoreNotExist(err) != nil {
			s.disk.CountReadError(err)
		}
		return names
	}
	for generation := range s.generation + 1 {
		for _, name := range listNames(s.GetGenerationPath(generation)) {
			if _, err := strconv.ParseUint(name, 16, 8); err != nil {
				continue
			}
			directory := s.fileSystem.PathJoin(s.GetGenerationPath(generation), name)
			if err := visit(directory, listNames(directory)); err != nil {
				return err
			}
		}
	}
	return nil
}

// createDirectory creates and syncs the directory of a write's shard files, once in each boot.
func (s *Store) createDirectory(id record.WriteID) error {
	isCreated := &s.isDirectoryCreated[id[len(id)-1]]
	if isCreated.Load() {
		return nil
	}
	// MkdirAll would recreate a removed disk directory.
	if err := s.disk.VerifyDirectory(); err != nil {
		return err
	}
	if err := s.fileSystem.MkdirAll(s.getDirectory(s.generation, id), drive.DirectoryMode); err != nil {
		return err
	}
	var err error
	for _, parent := range slices.Compact([]string{s.GetGenerationPath(s.generation), s.root, s.disk.Path}) {
		err = errors.Join(err, drive.SyncDirectory(s.fileSystem, parent))
	}
	isCreated.Store(err == nil)
	return err
}

// containWriteError returns ErrFull for a lack of space, and takes the disk offline for any other error.
// If the directory of write id is unusable, it first creates the generation of the next boot.
func (s *Store) containWriteError(id record.WriteID, err error) error {
	err = space.ConvertError(err)
	if err != nil && !diskapi.IsRefusal(err) && !s.isDirectoryUsable(id) {
		s.createNextGeneration()
	}
	return s.disk.ContainError(err)
}

// isDirectoryUsable creates and removes a file in the directory of write id, and reads all entries.
func (s *Store) isDirectoryUsable(id record.WriteID) bool {
	directory := s.getDirectory(s.generation, id)
	path := s.fileSystem.PathJoin(directory, "probe")
	file, err := s.fileSystem.OpenReadWrite(path, drive.BulkWriteCategory)
	if err != nil {
		return drive.IgnoreNotExist(err) == nil || drive.IsOutOfSpace(err)
	}
	_, err = s.fileSystem.List(directory)
	return errors.Join(err, file.Close(), drive.IgnoreNotExist(s.fileSystem.Remove(path))) == nil
}

// createNextGeneration makes the next boot write to new directories.
func (s *Store) createNextGeneration() {
	if s.generation+1 < maxGenerationCount && s.disk.VerifyDirectory() == nil {
		_ = s.fileSystem.MkdirAll(s.GetGenerationPath(s.generation+1), drive.DirectoryMode) // It fails if the whole drive does.
	}
}
