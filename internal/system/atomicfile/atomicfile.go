// Package atomicfile writes small files so that a reader, or a restart after a power loss, sees either
// the complete content or the previous state.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Replace writes content to path, replacing any existing file.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return ReplaceWith(path, mode, newContentWriter(content))
}

// ReplaceWith is Replace for content that writeContent streams.
func ReplaceWith(path string, mode fs.FileMode, writeContent func(io.Writer) error) error {
	return writeAndPublish(path, writeContent, mode, os.Rename)
}

func newContentWriter(content []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	}
}

// Update replaces the content of the existing file that path names or links to. It keeps the file's mode, owner and group.
// An owner outside that group cannot keep it, and succeeds only if the group has the same permissions as all others.
func Update(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return writeAndPublish(path, newContentWriter(content), info.Mode().Perm(), func(temporaryPath, path string) error {
		err := os.Chown(temporaryPath, int(owner.Uid), int(owner.Gid))
		if mode := info.Mode(); errors.Is(err, fs.ErrPermission) && mode>>3&0o7 == mode&0o7 {
			err = os.Chown(temporaryPath, int(owner.Uid), -1)
		}
		if err != nil {
			return fmt.Errorf("keep the owner %d and the group %d of %s, which needs root: %w", owner.Uid, owner.Gid, path, err)
		}
		return os.Rename(temporaryPath, path)
	})
}

// Create writes content to path. It fails with fs.ErrExist if path exists.
func Create(path string, content []byte, mode fs.FileMode) error {
	return writeAndPublish(path, newContentWriter(content), mode, os.Link)
}

func writeAndPublish(path string, writeContent func(io.Writer) error, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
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
	if err := errors.Join(writeContent(file), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}
