package inventory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"shardwalk/internal/system/realpath"
)

const maxLinkDepth = 40

// ResolveOutputPath returns the absolute path of the regular file that path names or will name. A
// rename onto a symbolic link would replace the link, and leave its target stale.
func ResolveOutputPath(path string) (string, error) {
	target := path
	for range maxLinkDepth {
		directory, name := filepath.Split(target)
		directory, err := resolveDirectory(directory)
		if err != nil {
			return "", fmt.Errorf("output %s: %w", path, err)
		}
		// A rename would detach the descriptor from its file, and drop what was appended to before.
		if strings.HasPrefix(directory, "/proc/") || directory == "/dev/fd" {
			return "", fmt.Errorf("output %s is a file descriptor and not a regular file; name the file, or write to standard output", path)
		}
		target = filepath.Join(directory, name)
		switch info, err := os.Lstat(target); {
		case errors.Is(err, fs.ErrNotExist) || (err == nil && info.Mode().IsRegular()):
			return target, nil
		case err != nil:
			return "", err
		case info.Mode().Type() != fs.ModeSymlink:
			return "", fmt.Errorf("output %s exists and is not a regular file", path)
		}
		if target, err = os.Readlink(target); err != nil {
			return "", err
		}
		if !filepath.IsAbs(target) {
			target = directory + "/" + target // Join would resolve ".." before the links that precede it.
		}
	}
	return "", fmt.Errorf("output %s: %w", path, syscall.ELOOP)
}

func resolveDirectory(directory string) (string, error) {
	directory, err := realpath.MakeAbsolute(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

// OpenPartialFile opens, for appending, the file that becomes path when it is published.
func OpenPartialFile(path string) (PartialFile, error) {
	path, err := ResolveOutputPath(path)
	if err != nil {
		return PartialFile{}, err
	}
	file, err := os.OpenFile(path+PartialSuffix, os.O_CREATE|os.O_WRONLY|os.O_APPEND, fileMode)
	if err != nil {
		return PartialFile{}, err
	}
	if err := lockPartialFile(file); err != nil {
		return PartialFile{}, errors.Join(fmt.Errorf("lock %s, which another process may be writing: %w", file.Name(), err), file.Close())
	}
	return PartialFile{file, path}, nil
}

// RestartPartialFile is OpenPartialFile for an empty file. It removes path, so that no earlier result survives a failure.
func RestartPartialFile(path string) (PartialFile, error) {
	file, err := OpenPartialFile(path)
	if err != nil {
		return PartialFile{}, err
	}
	if err = file.Truncate(0); err == nil {
		err = os.Remove(file.finalPath)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return PartialFile{}, errors.Join(err, file.Discard())
	}
	return file, nil
}

// lockPartialFile fails if the previous holder of the lock has published or removed file since it was opened.
func lockPartialFile(file *os.File) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	if !hasOriginalName(file) {
		return errors.New("the file was renamed or removed before it was locked")
	}
	return nil
}

func hasOriginalName(file *os.File) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(file.Name())
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// Discard closes the file, and removes it unless it was published: its name may then be the next run's.
func (f PartialFile) Discard() error {
	if !hasOriginalName(f.File) {
		return f.Close()
	}
	return errors.Join(os.Remove(f.Name()), f.Close())
}
