package disk

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/space"
	"shardwalk/internal/record"
)

// A generation is a tree of 256 subdirectories. If one of them becomes unusable, the next boot writes to a new
// generation, and the shards that it cannot read are rebuilt there (I18). Earlier generations are still read and are
// never renamed: a wrong owner or mode often affects all disks at once, and an operator can correct it.

// maxGenerationCount bounds the lookups of a read on a drive whose new directories fail too.
const maxGenerationCount = 8

// getGenerationPath returns the root for generation 0, and a directory in it for any other.
func (s *shardStore) getGenerationPath(generation int) string {
	if generation == 0 {
		return s.root
	}
	return s.fileSystem.PathJoin(s.root, fmt.Sprintf("generation-%d", generation))
}

func (s *shardStore) loadGeneration() error {
	names, err := s.fileSystem.List(s.root)
	for generation := 1; generation < maxGenerationCount; generation++ {
		if slices.Contains(names, s.fileSystem.PathBase(s.getGenerationPath(generation))) {
			s.generation = generation
		}
	}
	return drive.IgnoreNotExist(err)
}

// getDirectory returns the directory of a write's shard files. The last byte of a write id is random.
func (s *shardStore) getDirectory(generation int, id record.WriteID) string {
	return s.fileSystem.PathJoin(s.getGenerationPath(generation), fmt.Sprintf("%02x", id[len(id)-1]))
}

func (s *shardStore) getPath(generation int, id record.WriteID, index uint32) string {
	return s.fileSystem.PathJoin(s.getDirectory(generation, id), fmt.Sprintf("%s-%d", id, index))
}

// findPath returns the path of a file in the latest generation in which it is accessible. Otherwise it prefers one
// in which the file may exist, so that a read fails without reporting its absence.
func (s *shardStore) findPath(id record.WriteID, index uint32) string {
	fallback := s.getPath(s.generation, id, index)
	for generation := s.generation; s.generation > 0 && generation >= 0; generation-- {
		path := s.getPath(generation, id, index)
		if _, err := s.fileSystem.Stat(path); err == nil {
			return path
		} else if !drive.IsAbsence(err) {
			fallback = path
		}
	}
	return fallback
}

// visitDirectories calls visit with each subdirectory and the names in it. It counts and skips those that are unreadable.
func (s *shardStore) visitDirectories(visit func(directory string, names []string) error) error {
	listNames := func(directory string) []string {
		names, err := s.fileSystem.List(directory)
		if drive.IgnoreNotExist(err) != nil {
			s.disk.countReadError(err)
		}
		return names
	}
	for generation := range s.generation + 1 {
		for _, name := range listNames(s.getGenerationPath(generation)) {
			if _, err := strconv.ParseUint(name, 16, 8); err != nil {
				continue
			}
			directory := s.fileSystem.PathJoin(s.getGenerationPath(generation), name)
			if err := visit(directory, listNames(directory)); err != nil {
				return err
			}
		}
	}
	return nil
}

// createDirectory creates and syncs the directory of a write's shard files, once in each boot.
func (s *shardStore) createDirectory(id record.WriteID) error {
	isCreated := &s.isDirectoryCreated[id[len(id)-1]]
	if isCreated.Load() {
		return nil
	}
	// MkdirAll would recreate a removed disk directory.
	if err := s.disk.verifyDirectory(); err != nil {
		return err
	}
	if err := s.fileSystem.MkdirAll(s.getDirectory(s.generation, id), drive.DirectoryMode); err != nil {
		return err
	}
	var err error
	for _, parent := range slices.Compact([]string{s.getGenerationPath(s.generation), s.root, s.disk.path}) {
		err = errors.Join(err, drive.SyncDirectory(s.fileSystem, parent))
	}
	isCreated.Store(err == nil)
	return err
}

// containWriteError returns ErrFull for a lack of space, and takes the disk offline for any other error.
// If the directory of write id is unusable, it first creates the generation of the next boot.
func (s *shardStore) containWriteError(id record.WriteID, err error) error {
	err = space.ConvertError(err)
	if err != nil && !isRefusal(err) && !s.isDirectoryUsable(id) {
		s.createNextGeneration()
	}
	return s.disk.containError(err)
}

// isDirectoryUsable creates and removes a file in the directory of write id, and reads all entries.
func (s *shardStore) isDirectoryUsable(id record.WriteID) bool {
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
func (s *shardStore) createNextGeneration() {
	if s.generation+1 < maxGenerationCount && s.disk.verifyDirectory() == nil {
		_ = s.fileSystem.MkdirAll(s.getGenerationPath(s.generation+1), drive.DirectoryMode) // It fails if the whole drive does.
	}
}
