package overlay

import (
	"io/fs"
	"os"
	"path/filepath"
)

// LinkCache fills directory with hard links to the files of the build cache in source, which must be on the same file
// system. A build with that cache reuses the packages of source, and those that it compiles are deleted with directory.
func LinkCache(directory, source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(directory, path), 0o700)
		}
		return os.Link(filepath.Join(source, path), filepath.Join(directory, path))
	})
}
