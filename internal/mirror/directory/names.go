package directory

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
)

const maxSegmentBytes = 255

// CheckName implements storage.Destination.
func (d *Directory) CheckName(name string, size int64) error {
	path, isDirectory := strings.CutSuffix(name, "/")
	if (isDirectory || name == "") && size > 0 {
		return errors.New("the key cannot be a file name: it ends in a slash, but the object is not empty")
	}
	for segment := range strings.SplitSeq(path, "/") {
		if len(segment) > maxSegmentBytes {
			return fmt.Errorf("the key cannot be a file name: a segment has %d bytes, and the limit is %d", len(segment), maxSegmentBytes)
		}
	}
	return d.checkConfinement(path)
}

// MayRewriteName returns false, because CheckName and Publish refuse such names.
func (d *Directory) MayRewriteName(string) bool { return false }

// checkConfinement fails unless path names an entry of the tree outside OwnName, and in only one way.
func (d *Directory) checkConfinement(path string) error {
	if first, _, _ := strings.Cut(path, "/"); first == OwnName || d.foldsNames && storage.FoldName(first) == OwnName {
		return fmt.Errorf("the key cannot be a file name: %s is reserved for the state of the sync", OwnName)
	}
	for segment := range strings.SplitSeq(path, "/") {
		switch {
		case segment == "" || segment == "." || segment == "..":
			return fmt.Errorf("the key cannot be a file name: it has the segment %q", segment)
		case strings.IndexByte(segment, 0) >= 0:
			return errors.New("the key cannot be a file name: it has a NUL byte")
		}
	}
	return nil
}

// splitName returns the parent's name, which is empty or ends in a slash, and the last segment.
func splitName(name string) (parent, base string) {
	name = strings.TrimSuffix(name, "/")
	index := strings.LastIndexByte(name, '/') + 1
	return name[:index], name[index:]
}

// isMissing reports whether err proves that a path does not exist without a symbolic link.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENAMETOOLONG)
}

// openPath opens the directory with a checked name, one segment at a time. openChild also receives the path up to that segment.
func (d *Directory) openPath(name string, openChild func(parent int, segment, path string) (int, error)) (int, error) {
	current := d.top
	for start := 0; start < len(name); {
		end := start + strings.IndexByte(name[start:], '/')
		child, err := openChild(current, name[start:end], name[:end])
		if d.closeDirectory(current); err != nil {
			return absent, err
		}
		current, start = child, end+1
	}
	return current, nil
}

// withParent calls use with the directory that holds name. If it fails because name does not exist, so does withParent, with ErrNotFound.
func (d *Directory) withParent(operation, name string, use func(parent int, base string) error) error {
	if !d.Exists() || d.checkConfinement(strings.TrimSuffix(name, "/")) != nil {
		return storage.ErrNotFound
	}
	parentName, base := splitName(name)
	parent, err := d.openPath(parentName, func(parent int, segment, _ string) (int, error) { return d.openDirectory(parent, segment) })
	if err == nil {
		err = use(parent, base)
		d.closeDirectory(parent)
	}
	if isMissing(err) {
		return storage.Classify(d.wrapError(operation, name, err), storage.ErrNotFound)
	}
	return d.wrapError(operation, name, err)
}

// visitEntries reads the directory name in parent until visit returns false, and returns it open.
func (d *Directory) visitEntries(parent int, name, path string, visit func(os.DirEntry) bool) (*os.File, error) {
	const batchSize = 1024
	descriptor, err := d.openDirectory(parent, name)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), d.path+"/"+path)
	for {
		entries, err := d.system.ReadEntries(file, batchSize)
		for _, entry := range entries {
			if !visit(entry) {
				return file, nil
			}
		}
		if errors.Is(err, io.EOF) {
			return file, nil
		} else if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
}

// hasEntry reports whether the directory name in parent has an entry that matches accepts.
func (d *Directory) hasEntry(parent int, name, path string, matches func(name string) bool) (isFound bool, err error) {
	file, err := d.visitEntries(parent, name, path, func(entry os.DirEntry) bool {
		isFound = matches(entry.Name())
		return !isFound
	})
	if err != nil {
		return false, err
	}
	return isFound, file.Close()
}

// isSpelledExactly takes the path of an entry that exists in parent.
func (d *Directory) isSpelledExactly(parent int, path string) (bool, error) {
	if !d.foldsNames {
		return true, nil
	}
	return d.hasSpelling(parent, path)
}

// hasSpelling reports whether the listing of parent has the last segment of path.
func (d *Directory) hasSpelling(parent int, path string) (bool, error) {
	parentName, base := splitName(path)
	return d.hasEntry(parent, ".", parentName, func(name string) bool { return name == base })
}

// CheckSpelling takes a name that Stat has found. It fails with ErrNotFound if a listing spells one of its segments in
// another case or normalization form. It reads every directory of the path, because a source cannot be probed by a write.
func (d *Directory) CheckSpelling(name string) error {
	for path := name; path != ""; path, _ = splitName(path) {
		err := d.withParent("list", path, func(parent int, _ string) error {
			isFound, err := d.hasSpelling(parent, path)
			if err == nil && !isFound {
				return unix.ENOENT
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
