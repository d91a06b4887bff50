package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/system/atomicfile"
)

// Releases 0.2.0 to 0.3.2 named the state directory after the node, or used "state" in the cache directory. They kept sync marks and
// placement tables in the cache directory itself. Each step here deletes its source last, so the next start repeats an interrupted one.

// ownerFileName is the file in which release 0.3.2 recorded the cluster id, index and cache directory of a directory's node.
const ownerFileName = "owner"

var currentNamePattern = regexp.MustCompile(`^[0-9a-f]{32}-[0-9]+$`)

// match ranks the evidence that a directory has this node's state.
type match int

const (
	matchNone match = iota
	// matchOwner is a directory from before the node's name and disk paths changed together.
	matchOwner
	// matchDiskPath is a directory from before the node's name changed, or in a default root that state_dir now overrides.
	matchDiskPath
	matchName
	matchOwnerAndDiskPath
	matchOwnerDiskPathAndName
	// matchCurrentName is a directory of this release in an overridden root.
	matchCurrentName
)

// rankDirectory requires the mount record of one of the node's disk paths outside the root in use. A restored
// copy on the same machine has another root and other disk paths, and must not take the state of its original.
func (d *Directory) rankDirectory(path string) match {
	name := filepath.Base(path)
	hasDiskPath := slices.ContainsFunc(d.node.Disks, func(diskPath string) bool {
		_, err := os.Stat(disk.GetMountRecordPath(path, diskPath))
		return err == nil
	})
	if currentNamePattern.MatchString(name) {
		if hasDiskPath && name == filepath.Base(d.Path) {
			return matchCurrentName
		}
		return matchNone
	}
	owner, _ := os.ReadFile(filepath.Join(path, ownerFileName)) // Releases up to 0.3.1 wrote none.
	if hasDiskPath && !strings.HasPrefix(string(owner), fmt.Sprintf("%x ", d.cluster.ClusterID)) {
		owner = nil // Nodes of two clusters have shared the name, and the other one has started last.
	}
	ownerPrefix := fmt.Sprintf("%x %d ", d.cluster.ClusterID, d.index)
	isOwner, hasName := string(owner) == ownerPrefix+d.node.CacheDir+"\n", name == d.node.Name
	switch {
	case isEmpty(path), len(owner) > 0 && !strings.HasPrefix(string(owner), ownerPrefix), !hasDiskPath && filepath.Dir(path) != filepath.Dir(d.Path):
		return matchNone
	case isOwner && hasDiskPath && hasName:
		return matchOwnerDiskPathAndName
	case isOwner && hasDiskPath:
		return matchOwnerAndDiskPath
	case hasName:
		return matchName
	case hasDiskPath && !slices.ContainsFunc(d.cluster.Nodes, func(listed config.Node) bool { return listed.Name == name }):
		return matchDiskPath
	case isOwner:
		return matchOwner
	}
	return matchNone
}

func isEmpty(directory string) bool {
	entries, _ := os.ReadDir(directory) // An unreadable directory is as unusable as a missing one.
	return len(entries) == 0
}

// findFormerDirectory returns the directory that is to become d.Path, or "" if there is none or d.Path is in use already.
func (d *Directory) findFormerDirectory() (string, error) {
	if !isEmpty(d.Path) {
		return "", nil
	}
	for _, root := range d.cluster.ListStateRoots(d.index) {
		pathsByMatch := map[match][]string{}
		entries, _ := os.ReadDir(root) // Most roots do not exist.
		for _, entry := range entries {
			path := filepath.Join(root, entry.Name())
			rank := d.rankDirectory(path)
			pathsByMatch[rank] = append(pathsByMatch[rank], path)
		}
		for rank := matchCurrentName; rank > matchNone; rank-- {
			if paths := pathsByMatch[rank]; len(paths) == 1 {
				return paths[0], nil
			} else if len(paths) > 1 {
				return "", fmt.Errorf("%s all have records of this node, so rename the one that it used last to %s", strings.Join(paths, ", "), d.Path)
			}
		}
	}
	return "", nil
}

// hasOtherMountRecord reports whether directory has the mount record of a disk path that is not this node's.
func (d *Directory) hasOtherMountRecord(directory string) bool {
	names, _ := listFiles(directory, func(name string) bool { // An unreadable directory cannot be copied.
		isOwnRecord := func(diskPath string) bool { return strings.HasPrefix(name, disk.GetMountRecordPath("", diskPath)) }
		return strings.HasPrefix(name, disk.MountRecordPrefix) && !slices.ContainsFunc(d.node.Disks, isOwnRecord)
	})
	return len(names) > 0
}

// adoptFormerDirectory prefers a rename, which needs no free space. It copies a directory that another node of that name may still need.
func (d *Directory) adoptFormerDirectory() error {
	former, err := d.findFormerDirectory()
	if err != nil || former == "" {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(d.Path), 0o700); err != nil {
		return err
	}
	_ = os.Remove(d.Path) // It is empty or missing.
	isShared := !currentNamePattern.MatchString(filepath.Base(former)) && d.hasOtherMountRecord(former) && d.copyDirectory(former) == nil
	if !isShared && os.Rename(former, d.Path) != nil {
		err = d.copyDirectory(former)
	}
	if err == nil {
		err = drive.SyncDirectory(vfs.Default, filepath.Dir(d.Path))
	}
	if err != nil {
		return fmt.Errorf("move %s there: %w", former, err)
	}
	if !isShared {
		_ = os.RemoveAll(former) // It may be read-only, and is not read again.
	}
	d.logger.Info("moved the state directory", "former_path", former, "path", d.Path, "keeps_former_path", isShared)
	return nil
}

// copyDirectory creates d.Path atomically from the files in source.
func (d *Directory) copyDirectory(source string) error {
	// It is nested, so that rankDirectory does not see a partial copy.
	staging := filepath.Join(d.Path+".tmp", "copy")
	defer func() { _ = os.RemoveAll(filepath.Dir(staging)) }()
	names, err := listFiles(source, nil)
	if err = errors.Join(err, os.RemoveAll(staging), os.MkdirAll(staging, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := copyFile(filepath.Join(source, name), filepath.Join(staging, name)); err != nil {
			return err
		}
	}
	return os.Rename(staging, d.Path)
}

// copyFile keeps an existing target, which is as new as source or newer.
func copyFile(source, target string) error {
	if _, err := os.Lstat(target); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return atomicfile.Replace(target, content, 0o600)
}

func isSourceError(err error, source string) bool {
	pathErr, isPathErr := errors.AsType[*fs.PathError](err)
	return isPathErr && pathErr.Path == source
}

// copySyncMarks copies all marks of the cache directory or, if the directory had none and cannot take them, none.
// In that case the node keeps using them where they are, until a later start.
func (d *Directory) copySyncMarks() {
	if names, _ := listFiles(d.Path, d.isSyncMark); len(names) > 0 {
		return
	}
	names, _ := listFiles(d.node.CacheDir, d.isSyncMark)
	for index, name := range names {
		source := filepath.Join(d.node.CacheDir, name)
		if err := copyFile(source, filepath.Join(d.Path, name)); err != nil && !isSourceError(err, source) {
			for _, copied := range names[:index] {
				_ = os.Remove(filepath.Join(d.Path, copied)) // An outdated mark only fails to reveal a loss.
			}
			d.SyncMarkPath = d.node.CacheDir
			d.logger.Warn("the sync marks stay in the cache directory; keep it until the node has restarted with space in its state directory", "path", d.Path, "error", err)
			return
		}
	}
}

// moveFilesFromCache leaves on a full volume only the sync marks.
// It skips what it cannot read, because a node must start with a damaged cache directory.
func (d *Directory) moveFilesFromCache() error {
	d.copySyncMarks()
	isMoved := func(name string) bool {
		return d.isHistoryFile(name) && (d.SyncMarkPath == d.Path || !d.isSyncMark(name))
	}
	fallback := filepath.Join(d.node.CacheDir, "state")
	for directory, isSelected := range map[string]func(string) bool{fallback: nil, d.node.CacheDir: isMoved} {
		names, _ := listFiles(directory, isSelected)
		for _, name := range names {
			source := filepath.Join(directory, name)
			err := copyFile(source, filepath.Join(d.Path, name))
			switch {
			case err == nil:
				_ = os.Remove(source) // The cache directory may be read-only.
			case isSourceError(err, source) || d.isSyncMark(name):
				d.logger.Warn("cannot move a file from the cache directory to the state directory", "path", source, "error", err)
			default:
				return fmt.Errorf("move %s there: %w", source, err)
			}
		}
		// A start without such files must not write to the cache volume, which may be frozen.
		if directory == fallback && len(names) > 0 {
			_ = os.Remove(fallback) // It may have other entries.
		}
	}
	return nil
}

// inheritRevocations gives a new directory the revocations that the machine saved under another index, because a restore may have
// exchanged the machines of the cluster's first nodes. A machine that is added later may instead have served a restore drill.
func (d *Directory) inheritRevocations() {
	if d.node.IsAdded || len(d.node.Disks) == 0 || !isEmpty(d.Path) {
		return
	}
	root := filepath.Dir(d.Path)
	sources, _ := fs.Glob(os.DirFS(root), fmt.Sprintf("%x-*/%s", d.cluster.ClusterID, RevocationFileName)) // The pattern is valid.
	if len(sources) != 1 {
		return
	}
	if err := copyFile(filepath.Join(root, sources[0]), filepath.Join(d.Path, RevocationFileName)); err != nil {
		d.logger.Warn("cannot copy the revocations that this machine saved as another node", "error", err)
	}
}
