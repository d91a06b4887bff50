// Package atomicfile writes small files so that a reader, or a restart after a power loss, sees either
// the complete content or the previous state.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Replace writes content to path, replacing any existing file.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return writeAndPublish(path, content, mode, os.Rename)
}

// Create writes content to path. It fails with fs.ErrExist if path exists.
func Create(path string, content []byte, mode fs.FileMode) error {
	return writeAndPublish(path, content, mode, os.Link)
}

func writeAndPublish(path string, content []byte, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, writeErr := file.Write(content)
	if err := errors.Join(writeErr, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}
