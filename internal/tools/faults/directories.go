package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"shardwalk/internal/tools/devcluster"
)

const (
	fillerFileName = "filler"
	// maxRemovalAttempts bounds the race with a running node that creates files.
	maxRemovalAttempts = 20
)

func (i *Injector) applyToDisks(description string, nodes []int, action func(node int, path string) error) {
	i.applyToNodes(description+" the disks of", nodes, func(node int) error {
		for _, disk := range i.Info.Nodes[node].Disks {
			if err := action(node, disk.Path); err != nil {
				return err
			}
		}
		return nil
	})
}

func (i *Injector) applyToSet(description string, set int, action func(node int, path string) error) {
	i.applyToDisks(description, i.GetNodesExcept(), func(node int, path string) error {
		if !slices.Contains(i.Info.Nodes[node].Disks, devcluster.Disk{Path: path, Set: set}) {
			return nil
		}
		return action(node, path)
	})
}

// emptyDirectory removes the entries that path has when it is called.
func emptyDirectory(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		for range maxRemovalAttempts {
			if err = os.RemoveAll(filepath.Join(path, entry.Name())); !errors.Is(err, syscall.ENOTEMPTY) {
				break
			}
		}
		if err != nil {
			break
		}
	}
	return err
}

// WipeDisks empties the disk directories of nodes, running or not.
func (i *Injector) WipeDisks(nodes []int) {
	i.applyToDisks("wipe", nodes, func(_ int, path string) error { return emptyDirectory(path) })
}

func (i *Injector) getBackupPath(node int, diskPath string) string {
	return filepath.Join(i.workDirectory, i.Info.Nodes[node].Name+"-"+filepath.Base(diskPath))
}

func (i *Injector) backUpDisk(node int, path string) error {
	backupPath := i.getBackupPath(node, path)
	return errors.Join(os.RemoveAll(backupPath), os.CopyFS(backupPath, os.DirFS(path)))
}

func (i *Injector) restoreDisk(node int, path string) error {
	backupPath := i.getBackupPath(node, path)
	return errors.Join(emptyDirectory(path), os.CopyFS(path, os.DirFS(backupPath)), os.RemoveAll(backupPath))
}

// BackUpDisks copies the disk directories of stopped nodes.
func (i *Injector) BackUpDisks(nodes []int) { i.applyToDisks("copy", nodes, i.backUpDisk) }

// RestoreDisks replaces the disk directories of stopped nodes with their copies, and deletes the copies.
func (i *Injector) RestoreDisks(nodes []int) { i.applyToDisks("restore", nodes, i.restoreDisk) }

// moveEntries renames the entries of source into target, which it creates. Unlike a copy, that keeps their creation times.
func moveEntries(source, target string) error {
	entries, err := os.ReadDir(source)
	err = errors.Join(err, os.MkdirAll(target, 0o700))
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
	}
	return err
}

func (i *Injector) detachDisk(node int, path string) error {
	return errors.Join(os.RemoveAll(i.getBackupPath(node, path)), moveEntries(path, i.getBackupPath(node, path)))
}

func (i *Injector) returnDisk(node int, path string) error {
	return errors.Join(emptyDirectory(path), moveEntries(i.getBackupPath(node, path), path))
}

// DetachDisks empties the disk directories of stopped nodes, and keeps the files for ReturnDisks.
func (i *Injector) DetachDisks(nodes []int) { i.applyToDisks("detach", nodes, i.detachDisk) }

// ReturnDisks undoes DetachDisks, on stopped nodes. Unlike those of RestoreDisks, the disks are not copies.
func (i *Injector) ReturnDisks(nodes []int) { i.applyToDisks("return", nodes, i.returnDisk) }

// WipeSet empties every disk directory of one set, whose nodes are stopped or paused, and keeps the files for ReturnSet.
func (i *Injector) WipeSet(set int) { i.applyToSet("wipe", set, i.detachDisk) }

// ReturnSet undoes WipeSet, on stopped nodes.
func (i *Injector) ReturnSet(set int) { i.applyToSet("return", set, i.returnDisk) }

// SwapDirectories exchanges two disk directories of stopped nodes.
func (i *Injector) SwapDirectories(first, second string) {
	if temporary := filepath.Join(i.workDirectory, "swap"); i.ctx.Err() == nil {
		i.Abort(errors.Join(os.Rename(first, temporary), os.Rename(second, first), os.Rename(temporary, second)))
	}
}

// DeleteCacheDirectories removes the cache directories of nodes.
func (i *Injector) DeleteCacheDirectories(nodes []int) {
	i.applyToNodes("delete the cache of", nodes, func(node int) error {
		// A rename cannot lose a race with the running node.
		removedPath := i.Info.Nodes[node].CacheDir + ".removed"
		if err := os.Rename(i.Info.Nodes[node].CacheDir, removedPath); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, os.RemoveAll(removedPath))
		}
		return nil
	})
}

// visitFiles calls visit for the non-empty regular files under root, and
// tolerates their concurrent removal.
func visitFiles(root string, visit func(path string, size int64) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil && info.Size() > 0 {
				err = visit(path, info.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// MeasureDiskUsage returns the total size of the files on the disks of nodes.
func (i *Injector) MeasureDiskUsage(nodes []int) int64 {
	var total atomic.Int64
	i.applyToDisks("measure", nodes, func(_ int, root string) error {
		return visitFiles(root, func(_ string, size int64) error {
			total.Add(size)
			return nil
		})
	})
	return total.Load()
}

// MeasureDiskUsageByExtension is MeasureDiskUsage for each file name extension.
func (i *Injector) MeasureDiskUsageByExtension(nodes []int) map[string]int64 {
	var mutex sync.Mutex // Guards usedBytes.
	usedBytes := map[string]int64{}
	i.applyToDisks("measure", nodes, func(_ int, root string) error {
		return visitFiles(root, func(path string, size int64) error {
			mutex.Lock()
			defer mutex.Unlock()
			usedBytes[filepath.Ext(path)] += size
			return nil
		})
	})
	return usedBytes
}

// FlipDiskBits inverts one random bit in each matching file on the disks of
// nodes, and returns the number of files.
func (i *Injector) FlipDiskBits(nodes []int, matches func(relativePath string) bool) int {
	var fileCount atomic.Int64
	seed := i.random.Uint64()
	i.applyToDisks("corrupt", nodes, func(node int, root string) error {
		return flipBits(root, matches, rand.New(rand.NewPCG(seed, uint64(node))), &fileCount)
	})
	return int(fileCount.Load())
}

// FlipCacheBits inverts one random bit in each file in the cache directories of
// nodes, and returns the number of files.
func (i *Injector) FlipCacheBits(nodes []int) int {
	var fileCount atomic.Int64
	seed := i.random.Uint64()
	i.applyToNodes("corrupt the cache of", nodes, func(node int) error {
		matchAll := func(string) bool { return true }
		return flipBits(i.Info.Nodes[node].CacheDir, matchAll, rand.New(rand.NewPCG(seed, uint64(node))), &fileCount)
	})
	return int(fileCount.Load())
}

func flipBits(root string, matches func(relativePath string) bool, random *rand.Rand, fileCount *atomic.Int64) error {
	return visitFiles(root, func(path string, size int64) error {
		if !matches(path[len(root)+1:]) {
			return nil
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		offset, content := random.Int64N(size), []byte{0}
		if _, err = file.ReadAt(content, offset); err == nil {
			content[0] ^= 1 << random.IntN(8)
			_, err = file.WriteAt(content, offset)
			fileCount.Add(1)
		}
		return errors.Join(err, file.Close())
	})
}

func (i *Injector) mountOver(path string, sizeBytes int64, isReadOnly bool) {
	if i.ctx.Err() != nil {
		return
	}
	err := errors.Join(os.MkdirAll(path, 0o700), mountTmpfs(path, sizeBytes, isReadOnly))
	if err == nil {
		i.mountPoints = append(i.mountPoints, path)
	}
	i.Abort(err)
}

// MountCacheVolumes hides the cache directories of nodes under empty tmpfs volumes.
func (i *Injector) MountCacheVolumes(nodes []int, sizeBytes int64, isReadOnly bool) {
	for _, node := range nodes {
		i.mountOver(i.Info.Nodes[node].CacheDir, sizeBytes, isReadOnly)
	}
}

// MountDiskVolumes moves each disk of stopped nodes to a tmpfs volume of sizeBytes. They are copies then, until AdoptMovedDisks.
func (i *Injector) MountDiskVolumes(nodes []int, sizeBytes int64) {
	i.BackUpDisks(nodes)
	for _, node := range nodes {
		for _, disk := range i.Info.Nodes[node].Disks {
			i.mountOver(disk.Path, sizeBytes, false)
		}
	}
	i.RestoreDisks(nodes)
}

// UnmountVolumes uncovers every directory that a volume hides. The content of the volumes is lost.
func (i *Injector) UnmountVolumes() {
	for _, path := range i.mountPoints {
		i.Abort(unmount(path))
	}
	i.mountPoints = nil
}

// FillDisks sizes a filler file on each mounted disk of nodes so that freeBytes
// remain, or deletes it if the volume cannot have that many.
func (i *Injector) FillDisks(nodes []int, freeBytes int64) {
	i.applyToDisks("fill", nodes, func(_ int, path string) error {
		if !slices.Contains(i.mountPoints, path) {
			return fmt.Errorf("%s is not a volume of MountDiskVolumes", path)
		}
		fillerPath := filepath.Join(path, fillerFileName)
		var volume syscall.Statfs_t
		if err := errors.Join(os.RemoveAll(fillerPath), syscall.Statfs(path, &volume)); err != nil {
			return err
		}
		fillerBytes := int64(volume.Bavail)*int64(volume.Bsize) - freeBytes //nolint:unconvert // The type of Bsize depends on the platform.
		if fillerBytes <= 0 {
			return nil
		}
		if err := os.WriteFile(fillerPath, make([]byte, fillerBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		return nil
	})
}
