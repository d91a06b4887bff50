package directory

import (
	"cmp"
	"errors"
	"io/fs"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
)

// syncConcurrency lets the syncs of single files share the commits of a file system's journal.
const syncConcurrency = 16

// Sync implements storage.Destination. It avoids needless calls, because each also waits for the writes of other programs.
func (d *Directory) Sync() error {
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	if d.syncErr == nil && !d.isSynced.Swap(true) {
		d.syncErr = d.wrapError("sync", "", d.system.SyncAll(d.top))
	}
	return cmp.Or(d.syncErr, d.checkTop())
}

// syncPublished makes the new names durable where Sync may not. It syncs the files as well as their directories, because
// a FUSE daemon need not implement the latter, and the sync of a file commits its rename on journaling file systems.
func (d *Directory) syncPublished(copies []*storage.Written) error {
	if !d.syncsEachFile {
		return nil
	}
	names := map[string]struct{}{}
	for _, written := range copies {
		for name := written.Name; written.Err == nil && name != ""; name, _ = splitName(name) {
			names[name] = struct{}{}
		}
	}
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	group.Go(func() error { return d.wrapError("sync", "", ignoreUnsupportedSync(d.system.SyncFile(d.top))) })
	for name := range names {
		group.Go(func() error { return d.syncName(name) })
	}
	return group.Wait()
}

// syncName skips an entry that its mode makes unreadable, or that another program has removed.
func (d *Directory) syncName(name string) error {
	err := d.withParent("sync", name, func(parent int, base string) error {
		descriptor, err := d.system.Open(parent, base, unix.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		return errors.Join(ignoreUnsupportedSync(d.system.SyncFile(descriptor)), d.system.Close(descriptor))
	})
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, storage.ErrNotFound) {
		return nil
	}
	return err
}
