// Package statedir manages the directory in which a node keeps what it must remember outside of its drives: sync
// marks, placement tables, mount records and revocations. Unlike the cache directory, its loss is no ordinary fault.
package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
)

// RevocationFileName is the file with the revocations and rotations of access keys.
const RevocationFileName = "revocations.json"

var errLocked = errors.New("another process of this node uses it")

// Directory is the state directory of a running node.
type Directory struct {
	// Path is empty for a gateway whose directory belongs to another copy of the cluster.
	Path string
	// SyncMarkPath is Path, unless a full volume has kept the marks of an earlier release in the cache directory.
	SyncMarkPath string

	cluster *config.Cluster
	index   layout.NodeIndex
	node    *config.Node
	logger  *slog.Logger
	// lock is nil if the directory could not be created.
	lock *os.File
}

// Open creates and locks a node's state directory, and moves the node's state there from any former location.
// A full volume is no error. Neither is an unwritable directory of a gateway, which is as safe as a newly installed one.
func Open(cluster *config.Cluster, index layout.NodeIndex, logger *slog.Logger) (*Directory, error) {
	d := &Directory{Path: cluster.GetStateDirectory(index), cluster: cluster, index: index, node: &cluster.Nodes[index], logger: logger}
	d.SyncMarkPath = d.Path
	err := d.node.CheckStatePath(d.Path)
	if err == nil {
		if err = d.prepare(); err != nil && len(d.node.Disks) == 0 && !errors.Is(err, errLocked) {
			logger.Warn("the gateway cannot keep its state; set state_dir in its [[nodes]] entry to a writable directory", "path", d.Path, "error", err)
			if errors.Is(err, errOtherCopy) {
				d.Close()
				d.Path, d.lock = "", nil
			}
			err = nil
		}
	}
	if err != nil {
		d.Close()
		return nil, fmt.Errorf("cannot use the state directory %s: %w; set state_dir in the node's [[nodes]] entry to a writable directory that outlasts a reboot, "+
			"is on none of its drives, and serves no other copy of the cluster", d.Path, err)
	}
	return d, nil
}

func (d *Directory) prepare() error {
	if err := d.adoptFormerDirectory(); err != nil {
		return err
	}
	err := os.MkdirAll(d.Path, 0o700)
	if err == nil {
		err = d.acquireLock()
	}
	if err == nil {
		err = d.checkWritable()
	}
	if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	usage, err := d.checkLastUsage()
	if err != nil {
		return err
	}
	if err := d.moveFilesFromCache(); err != nil {
		return err
	}
	d.inheritRevocations()
	d.saveUsage(usage)
	return nil
}

// checkWritable also checks the sync marks, which are written in place and whose errors no disk reports.
func (d *Directory) checkWritable() error {
	if err := unix.Access(d.Path, unix.W_OK|unix.X_OK); err != nil {
		return os.NewSyscallError("check write access", err)
	}
	names, _ := listFiles(d.Path, d.isSyncMark) // acquireLock has opened the directory.
	for _, name := range names {
		path := filepath.Join(d.Path, name)
		if err := unix.Access(path, unix.R_OK|unix.W_OK); err != nil {
			return fmt.Errorf("%s must belong to the user of the node: %w", path, err)
		}
	}
	return nil
}

// acquireLock locks the directory itself, which needs no space.
func (d *Directory) acquireLock() (err error) {
	if d.lock, err = os.Open(d.Path); err != nil {
		return err
	}
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errLocked
	}
	return nil // A network file system may be unable to lock a directory.
}

// Close unlocks the directory.
func (d *Directory) Close() {
	if d.lock != nil {
		_ = d.lock.Close() // Nothing was written through it.
	}
}

// isHistoryFile reports whether name is that of a sync mark or a placement table of this cluster.
func (d *Directory) isHistoryFile(name string) bool {
	return d.isSyncMark(name) || strings.HasPrefix(name, fmt.Sprintf("placement-%x", d.cluster.ClusterID))
}

func (d *Directory) isSyncMark(name string) bool {
	return strings.HasPrefix(name, fmt.Sprintf("synced-%x", d.cluster.ClusterID))
}

// listFiles returns the regular files in directory that isSelected, which may be nil, accepts. A missing directory has none.
func listFiles(directory string, isSelected func(name string) bool) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() && (isSelected == nil || isSelected(entry.Name())) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
