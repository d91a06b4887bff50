package directory

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"shardwalk/internal/disk/drive"
	"shardwalk/internal/mirror/storage"
)

// Two trees share a directory only if one of them reaches the other's top, or a mount point within the other. So a
// listing compares each directory with those. Device and inode numbers decide on local file systems. FUSE, a network
// mount or another spelling can show a directory under other numbers, so there an entry that the destination creates decides.

// mount is the top of a tree, or a mount point within it.
type mount struct {
	name       string
	descriptor int
	stat       unix.Stat_t
	isLocal    bool
}

// Contains reports whether other is d or lies within it, even through another mount or in another spelling.
func (d *Directory) Contains(other *Directory) bool {
	own, ownErr := os.Stat(d.path)
	for path := other.path; ; path = filepath.Dir(path) {
		if ancestor, err := os.Stat(path); path == d.path || ownErr == nil && err == nil && (os.SameFile(own, ancestor) || d.isOtherSpelling(path)) {
			return true
		}
		if path == "/" {
			return false
		}
	}
}

// isOtherSpelling takes a path that exists, as that of d does. They name one directory if their segments differ only
// in a way that the file system ignores. It does not if it lists both spellings.
func (d *Directory) isOtherSpelling(path string) bool {
	if storage.FoldName(path) != storage.FoldName(d.path) {
		return false
	}
	for own := d.path; own != "/"; own, path = filepath.Dir(own), filepath.Dir(path) {
		if filepath.Base(own) != filepath.Base(path) && d.isListed(own) && d.isListed(path) {
			return false
		}
	}
	return true
}

// isListed reports whether the parent of the absolute path lists its last segment in this spelling.
func (d *Directory) isListed(path string) bool {
	isFound, _ := d.hasEntry(unix.AT_FDCWD, filepath.Dir(path), "", func(name string) bool { return name == filepath.Base(path) })
	return isFound
}

// getMounts includes the mount points in excluded directories, whose files a delete on the other side would remove too.
func (d *Directory) getMounts() []mount {
	d.mountOnce.Do(func() {
		d.addMount("", d.top)
		table, _ := procfs.GetMounts() // Only Linux has it.
		for _, entry := range table {
			path := drive.UnescapeMountPoint(entry.MountPoint)
			if name, isInside := strings.CutPrefix(path, strings.TrimSuffix(d.path, "/")+"/"); isInside && name != "" {
				if descriptor, err := d.openDirectory(unix.AT_FDCWD, path); err == nil { // A file can be a mount point too.
					d.addMount(name+"/", descriptor)
				}
			}
		}
	})
	return d.mounts
}

func (d *Directory) addMount(name string, descriptor int) {
	added := mount{name: name, descriptor: descriptor, isLocal: d.system.IsLocal(descriptor)}
	d.mountErr = errors.Join(d.mountErr, d.wrapError("stat", name, d.system.StatOpen(descriptor, &added.stat)))
	d.mounts = append(d.mounts, added)
}

// isWritable reports whether Prepare has been called.
func (d *Directory) isWritable() bool { return len(d.stages) > 0 }

// getOwnProbePath names an entry that only the top of this destination has.
func (d *Directory) getOwnProbePath() string { return OwnName + "/" + stagingName + "/" + d.probeName }

// checkNotPeer fails if the directory name is the top of Peer or a mount point in it. hasOwnName says that it lists OwnName.
func (w *walk) checkNotPeer(descriptor int, name string, hasOwnName bool) error {
	if w.Peer == nil || !w.Peer.Exists() {
		return nil
	}
	mounts := w.Peer.getMounts()
	var stat unix.Stat_t
	if err := errors.Join(w.Peer.mountErr, w.wrapError("stat", name, w.system.StatOpen(descriptor, &stat))); err != nil {
		return err
	}
	for index := range mounts {
		other := &mounts[index]
		isSame, err := stat.Dev == other.stat.Dev && stat.Ino == other.stat.Ino, error(nil)
		switch {
		case isSame || other.isLocal && w.isLocal(descriptor, &stat):
		case w.Peer.isWritable() && other.name == "":
			if hasOwnName {
				isSame, err = w.hasPath(descriptor, w.Peer.getOwnProbePath())
			}
		case !w.mayBeSame(&stat, other.descriptor):
		case w.isWritable():
			isSame, err = w.probeDirectory(descriptor, other.descriptor)
		case w.Peer.isWritable():
			isSame, err = w.Peer.probeDirectory(other.descriptor, descriptor)
		}
		if err != nil {
			return w.wrapError("check for an overlap in", name, err)
		} else if isSame {
			return fmt.Errorf("the source and the destination overlap: %s is %s", filepath.Join(w.Peer.path, other.name), filepath.Join(w.path, name))
		}
	}
	return nil
}

func (w *walk) isLocal(descriptor int, stat *unix.Stat_t) bool {
	device := getDevice(stat)
	isLocal, isKnown := w.localDevices[device]
	if !isKnown {
		isLocal = w.system.IsLocal(descriptor)
		w.localDevices[device] = isLocal
	}
	return isLocal
}

// mayBeSame spares most directories a probe. If the directory of stat has just changed, the other may show a cached time.
func (d *Directory) mayBeSame(stat *unix.Stat_t, otherDescriptor int) bool {
	var other unix.Stat_t
	if d.system.StatOpen(otherDescriptor, &other) != nil {
		return true
	}
	modified := time.Unix(stat.Mtim.Unix())
	return modified.Sub(time.Unix(other.Mtim.Unix())).Abs() <= clockTolerance || time.Since(modified).Abs() <= clockTolerance
}

// probeDirectory reports whether an entry that it creates in own, a directory of this destination, appears in other.
func (d *Directory) probeDirectory(own, other int) (bool, error) {
	name := d.probeName + rand.Text() // A mount may cache that an earlier name is absent.
	if err := d.system.MakeDirectory(own, name, privateMode); errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		return false, nil // Nothing can be deleted there either.
	} else if err != nil {
		return false, err
	}
	isFound, err := d.hasPath(other, name)
	return isFound, errors.Join(err, d.system.Unlink(own, name, unix.AT_REMOVEDIR))
}

func (d *Directory) hasPath(parent int, path string) (bool, error) {
	err := d.system.Stat(parent, path, new(unix.Stat_t))
	if isMissing(err) || errors.Is(err, fs.ErrPermission) {
		return false, nil
	}
	return err == nil, err
}

// CheckNotPeerFile fails if the file name of this destination appears to be one that Peer has higher up. A union or a
// caching mount hides the probes, but not the equal times, nor that the file lies in a directory with Peer's entries.
func (d *Directory) CheckNotPeerFile(name string) error {
	statFile := func(side *Directory, name string) (stat unix.Stat_t, isFound bool) {
		err := side.withParent("stat", name, func(parent int, base string) error { return d.system.Stat(parent, base, &stat) })
		return stat, err == nil && hasType(&stat, unix.S_IFREG)
	}
	lacksChangeTime := func(side *Directory, stat *unix.Stat_t) bool {
		return stat.Ctim == stat.Mtim && d.system.MayLackChangeTimes(side.top)
	}
	_, suffix, hasSuffix := strings.Cut(name, "/")
	if !hasSuffix || d.Peer == nil || !slices.ContainsFunc(slices.Concat(d.getMounts(), d.Peer.getMounts()), func(m mount) bool { return !m.isLocal }) {
		return nil
	}
	own, isFound := statFile(d, name)
	for ; isFound && hasSuffix; _, suffix, hasSuffix = strings.Cut(suffix, "/") {
		other, isOtherFound := statFile(d.Peer, suffix)
		isSameChange := own.Ctim == other.Ctim || lacksChangeTime(d, &own) || lacksChangeTime(d.Peer, &other)
		// No copy has the change time of its original. That needs no entries, of which one branch of a union has only some.
		isSameFile := own.Ctim == other.Ctim && (own.Mtim.Nano()%int64(time.Millisecond) != 0 || own.Ctim != own.Mtim)
		top := strings.TrimSuffix(name, suffix)
		if isOtherFound && own.Size == other.Size && own.Mtim == other.Mtim && (isSameFile || isSameChange && d.hasEntriesOfPeer(top)) {
			return fmt.Errorf("nothing is deleted, because the source and the destination appear to overlap: %s has files with the sizes and times of those in %s; "+
				"if it is a separate copy, delete or exclude it", filepath.Join(d.path, top), d.Peer)
		}
	}
	return nil
}

// hasEntriesOfPeer reports whether the directory name has most of the first entries of Peer's top. A mount's cache may be outdated.
func (d *Directory) hasEntriesOfPeer(name string) bool {
	const sampleSize = 100
	var entryCount, commonCount int
	_, err := d.Peer.hasEntry(d.Peer.top, ".", "", func(base string) bool {
		if d.withParent("stat", name+base, func(parent int, base string) error { return d.system.Stat(parent, base, new(unix.Stat_t)) }) == nil {
			commonCount++
		}
		entryCount++
		return entryCount == sampleSize
	})
	return err != nil || 2*commonCount > entryCount
}
