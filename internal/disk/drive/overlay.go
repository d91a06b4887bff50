package drive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// overlay is a file system in memory that starts with the files of another one, and never changes those. Each of
// them is represented by a link: a file that holds linkPrefix and the path in base. Renames and removals affect only the link.
type overlay struct {
	*vfs.MemFS
	base       vfs.FS
	linkPrefix []byte
	// readOnlyPath is a tree that is too large for links. Reads under it go to base.
	readOnlyPath string
}

// NewOverlay returns a file system on which the directory path has the entries writableNames and readOnlyName of
// base. Changes to the former stay in memory. Nothing is ever written to base.
func NewOverlay(base vfs.FS, path string, writableNames []string, readOnlyName string) (vfs.FS, error) {
	o := &overlay{MemFS: vfs.NewMem(), base: base, linkPrefix: []byte(rand.Text()), readOnlyPath: base.PathJoin(path, readOnlyName)}
	return o, errors.Join(o.MkdirAll(path, fs.ModePerm), o.linkEntries(path, writableNames))
}

func (o *overlay) linkEntries(directory string, names []string) (err error) {
	for _, name := range names {
		path := o.PathJoin(directory, name)
		switch info, statErr := o.base.Stat(path); {
		case errors.Is(statErr, fs.ErrNotExist):
		case statErr == nil && info.IsDir():
			children, listErr := o.base.List(path)
			err = errors.Join(err, listErr, o.MkdirAll(path, fs.ModePerm), o.linkEntries(path, children))
		default:
			err = errors.Join(err, o.writeFile(path, slices.Concat(o.linkPrefix, []byte(path))))
		}
	}
	return err
}

func (o *overlay) writeFile(path string, content []byte) error {
	file, err := o.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// resolvePath returns the file system and the path at which the content of path is.
func (o *overlay) resolvePath(path string) (vfs.FS, string) {
	const maxLinkSize = 8 << 10
	if strings.HasPrefix(path+"/", o.readOnlyPath+"/") {
		return o.base, path
	}
	if file, err := o.MemFS.Open(path); err == nil {
		defer file.Close()
		content, _ := io.ReadAll(io.LimitReader(file, maxLinkSize)) // Only the read of a directory fails.
		if target, isLink := bytes.CutPrefix(content, o.linkPrefix); isLink {
			return o.base, string(target)
		}
	}
	return o.MemFS, path
}

func (o *overlay) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	owner, path := o.resolvePath(path)
	return owner.Open(path, options...)
}

func (o *overlay) Stat(path string) (vfs.FileInfo, error) {
	owner, path := o.resolvePath(path)
	return owner.Stat(path)
}

func (o *overlay) List(path string) ([]string, error) {
	owner, path := o.resolvePath(path)
	return owner.List(path)
}

// OpenReadWrite first replaces a link with a copy, in which unreadable sectors are zero.
func (o *overlay) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	const sectorSize = 4096
	if owner, target := o.resolvePath(path); owner != o.MemFS {
		source, err := owner.Open(target)
		if err != nil {
			return nil, err
		}
		defer source.Close()
		info, err := source.Stat()
		if err != nil {
			return nil, err
		}
		content := make([]byte, info.Size())
		for offset := 0; offset < len(content); offset += sectorSize {
			_, _ = source.ReadAt(content[offset:min(offset+sectorSize, len(content))], int64(offset))
		}
		if err := o.writeFile(path, content); err != nil {
			return nil, err
		}
	}
	return o.MemFS.OpenReadWrite(path, category, options...)
}
