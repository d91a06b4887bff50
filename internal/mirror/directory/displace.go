package directory

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
)

// Displacement frees the names that copies need, and keeps the files until those copies are published. They are in the
// tree, so after a kill or a failure the next sync deletes them as any others that the source lacks: after its copies.
type Displacement struct {
	directory *Directory
	// name is that of a directory at the top, which has each file under its former name.
	name string
}

// BeginDisplacement creates a directory that only the owner can enter.
func (d *Directory) BeginDisplacement() (*Displacement, error) {
	name := OwnName + "-displaced-" + rand.Text()
	return &Displacement{d, name}, d.wrapError("create", name, d.system.MakeDirectory(d.top, name, privateMode))
}

func (p *Displacement) String() string { return filepath.Join(p.directory.path, p.name) }

// Displace is Delete, but keeps a file or a symbolic link.
func (p *Displacement) Displace(ctx context.Context, name string) error {
	d := p.directory
	if strings.HasSuffix(name, "/") {
		return d.Delete(ctx, name)
	}
	defer d.isSynced.Store(false)
	parentName, _ := splitName(name)
	target, err := d.makePath(p.name + "/" + parentName)
	if err != nil {
		return err
	}
	defer d.closeDirectory(target)
	err = d.withParent("move", name, func(parent int, base string) error {
		var stat unix.Stat_t
		if err := errors.Join(d.checkTop(), d.system.Stat(parent, base, &stat)); err != nil {
			return err
		} else if hasType(&stat, unix.S_IFDIR) {
			return storage.ErrChanged
		}
		return d.system.Rename(parent, base, target, base)
	})
	if errors.Is(err, storage.ErrNotFound) {
		return nil
	}
	return err
}

// DeleteFiles ends the displacement, once the copies are durable.
func (p *Displacement) DeleteFiles() error {
	if err := p.directory.Sync(); err != nil {
		return err
	}
	defer p.directory.isSynced.Store(false)
	return os.RemoveAll(p.String())
}
