package node

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/system/atomicfile"
)

const (
	// baseOpenFiles covers the listeners, the logs, the metrics connections and the listing cache.
	baseOpenFiles = 96
	// openFilesPerPeer covers two lanes, and the time in which a connection is being replaced.
	openFilesPerPeer = 3
	minConnections   = 64
)

// ownerFileName is the file in a state directory with the result of formatOwnerRecord.
const ownerFileName = "owner"

// revocationFileName is the file in a state directory with the revocations and rotations of access keys.
const revocationFileName = "revocations.json"

// openFileBudget divides the process's file descriptors, so that clients cannot take those of the disks and peers.
// perDisk is for the root directory of each drive, and subdirectories for all disks that moves create.
type openFileBudget struct{ limit, perDisk, subdirectories, connections, unused int }

// divideOpenFileLimit gives the disks up to half of what the node and its peers leave of limit, and the S3 connections the rest.
func divideOpenFileLimit(limit, nodeCount, diskCount, maxConnections int) (openFileBudget, error) {
	sharedCount := limit - baseOpenFiles - openFilesPerPeer*nodeCount
	if deficit := diskCount*disk.MinOpenFilesPerDisk + minConnections - sharedCount; deficit > 0 {
		return openFileBudget{}, fmt.Errorf("the limit on open files is %d, and a node with %d disks among %d nodes needs at least %d; raise it with \"ulimit -n\" or LimitNOFILE",
			limit, diskCount, nodeCount, limit+deficit)
	}
	budget := openFileBudget{limit: limit, perDisk: min(max(sharedCount/4/max(diskCount, 1), disk.MinOpenFilesPerDisk), disk.MaxOpenFilesPerDisk)}
	remainingCount := sharedCount - diskCount*budget.perDisk
	if diskCount > 0 {
		budget.subdirectories = min(sharedCount/disk.SubdirectoryOpenFileDivisor, remainingCount-minConnections)
	}
	budget.connections = min(remainingCount-budget.subdirectories, maxConnections)
	budget.unused = remainingCount - budget.subdirectories - budget.connections
	return budget, nil
}

// coverDeficit takes the descriptors that the disks of earlier moves lack from the connections. deficit may be negative.
func (b *openFileBudget) coverDeficit(deficit int) error {
	availableCount := b.connections + b.unused - max(deficit, 0)
	if availableCount < minConnections {
		// The root directories take a part of any increase.
		return fmt.Errorf("the limit on open files is %d, and with the disks that moves have created this node needs %d; raise it with \"ulimit -n\" or LimitNOFILE",
			b.limit, b.limit+2*(minConnections-availableCount))
	}
	b.connections = min(b.connections, availableCount)
	return nil
}

func getOpenFileBudget(options *Options) (openFileBudget, error) {
	var limit syscall.Rlimit // The Go runtime has raised it to the hard limit.
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return openFileBudget{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	cluster := options.Cluster
	budget, err := divideOpenFileLimit(int(min(limit.Cur, math.MaxInt32)), len(cluster.Nodes), len(cluster.Nodes[options.Index].Disks), cluster.S3.MaxConnections)
	if err == nil && budget.connections < cluster.S3.MaxConnections {
		options.Logger.Warn("the limit on open files allows fewer connections than s3.max_connections; further clients wait",
			"open_files", limit.Cur, "connections", budget.connections)
	}
	return budget, err
}

// listOtherStateDirectories returns the state directories of all other names on this machine.
func (s *server) listOtherStateDirectories() (paths []string) {
	parent := filepath.Dir(s.StateDirectory)
	entries, _ := os.ReadDir(parent) // It is absent at the first start, and getStateDirectory reports any other error.
	for _, entry := range entries {
		if entry.Name() != filepath.Base(s.StateDirectory) {
			paths = append(paths, filepath.Join(parent, entry.Name()))
		}
	}
	return paths
}

// adoptFormerStateDirectory renames the state directory that the node had under another name, such as that of a former host.
// That directory has the mount record of one of this node's disk paths, which a restored copy on the machine does not share.
// It has this node's owner record, or else belongs to no node of the cluster file. Only the first kind replaces an existing
// directory: one without an owner record, which is empty or was left by an earlier release, or the node's own from before
// its disk paths changed, if that loses no revocation.
func (s *server) adoptFormerStateDirectory() error {
	_, err := os.Lstat(filepath.Join(s.StateDirectory, ownerFileName))
	hasOwner := !errors.Is(err, fs.ErrNotExist)
	if hasOwner && (!s.isOwnerOf(s.StateDirectory) || s.hasMountRecord(s.StateDirectory)) {
		return nil
	}
	_, err = os.Lstat(s.StateDirectory)
	exists := err == nil
	var candidates, unlisted []string
	for _, candidate := range s.listOtherStateDirectories() {
		if !s.hasMountRecord(candidate) || hasOwner && accesskey.LacksRevocations(readRevocations(candidate), readRevocations(s.StateDirectory)) {
			continue
		}
		isListed := slices.ContainsFunc(s.Cluster.Nodes, func(listed config.Node) bool { return listed.Name == filepath.Base(candidate) })
		if s.isOwnerOf(candidate) {
			candidates = append(candidates, candidate)
		} else if !isListed {
			unlisted = append(unlisted, candidate)
		}
	}
	if len(candidates) == 0 && !exists {
		candidates = unlisted
	}
	if len(candidates) == 0 {
		return nil
	} else if len(candidates) > 1 {
		return fmt.Errorf("the state directories %s all have records of this node's paths; rename the one that the node used last to %s, or move them all elsewhere if it used none",
			strings.Join(candidates, ", "), s.StateDirectory)
	}
	if exists && os.Remove(s.StateDirectory) != nil {
		if err := os.Rename(s.StateDirectory, filepath.Join(candidates[0], "replaced-"+filepath.Base(s.StateDirectory))); err != nil {
			return fmt.Errorf("replace the outdated state directory with %s, which the node used last: %w", candidates[0], err)
		}
	}
	// A power loss may undo this, and the next start then repeats it.
	if err := os.Rename(candidates[0], s.StateDirectory); err != nil {
		return fmt.Errorf("keep the state directory of the node's former name: %w", err)
	}
	s.Logger.Info("renamed the state directory of the node's former name", "former_path", candidates[0], "path", s.StateDirectory)
	return nil
}

// hasMountRecord reports whether stateDirectory has the mount record of one of this node's disk paths.
func (s *server) hasMountRecord(stateDirectory string) bool {
	return slices.ContainsFunc(s.Cluster.Nodes[s.Index].Disks, func(diskPath string) bool {
		_, err := os.Stat(disk.GetMountRecordPath(stateDirectory, diskPath))
		return err == nil
	})
}

func readRevocations(stateDirectory string) []byte {
	content, _ := os.ReadFile(filepath.Join(stateDirectory, revocationFileName)) // A node ignores a revocation file that it cannot read.
	return content
}

// inheritRevocations handles the other directories with this node's owner record. Each is the node's own from before its name
// and disk paths changed together, or that of a drill or its original with the same cache directory. Nothing tells which, so
// they stay as they are. A new directory gets a copy of their revocations, and a storage node whose directory lacks some does not start.
func (s *server) inheritRevocations() error {
	entries, _ := os.ReadDir(s.StateDirectory) // getStateDirectory reports any error.
	path := filepath.Join(s.StateDirectory, revocationFileName)
	var sourcePaths []string
	for _, directory := range s.listOtherStateDirectories() {
		if s.isOwnerOf(directory) {
			sourcePaths = append(sourcePaths, filepath.Join(directory, revocationFileName))
		}
	}
	if len(entries) == 0 {
		var newest []byte
		for _, sourcePath := range sourcePaths {
			if content, err := os.ReadFile(sourcePath); err == nil && (newest == nil || accesskey.LacksRevocations(newest, content)) {
				newest = content
			}
		}
		if newest == nil {
			return nil
		}
		if err := errors.Join(os.MkdirAll(s.StateDirectory, 0o700), atomicfile.Replace(path, newest, 0o600)); err != nil {
			return fmt.Errorf("copy the revocations of the node's former name: %w", err)
		}
		s.Logger.Info("copied the revocations of the node's former name", "former_paths", sourcePaths, "path", path)
	}
	current := readRevocations(s.StateDirectory)
	for _, sourcePath := range sourcePaths {
		if content, _ := os.ReadFile(sourcePath); len(s.Cluster.Nodes[s.Index].Disks) > 0 && accesskey.LacksRevocations(current, content) {
			return fmt.Errorf("%s has revocations or rotations of access keys that %s lacks, and both belong to this node; "+
				"if a restore drill used one of the two directories, delete that one; otherwise move the first file over the second", sourcePath, path)
		}
	}
	return nil
}

// formatOwnerRecord identifies the node whatever its name and disk paths are.
// A restored copy on the same machine has the same cluster id and index, and should have another cache directory.
func (s *server) formatOwnerRecord() string {
	return s.formatOwnerPrefix() + s.Cluster.Nodes[s.Index].CacheDir + "\n"
}

func (s *server) formatOwnerPrefix() string {
	return fmt.Sprintf("%x %d ", s.Cluster.ClusterID, s.Index)
}

// disableForeignRevocations renames the revocation file of a machine that was another node before it was added, as in a
// restore drill. The cluster's first nodes keep theirs, because a restore may have exchanged their machines.
func (s *server) disableForeignRevocations() error {
	member := &s.Cluster.Nodes[s.Index]
	owner, _ := os.ReadFile(filepath.Join(s.StateDirectory, ownerFileName)) // Releases up to 0.3.1 wrote none.
	if len(owner) == 0 || strings.HasPrefix(string(owner), s.formatOwnerPrefix()) || !member.IsAdded && len(member.Disks) > 0 {
		return nil
	}
	path := filepath.Join(s.StateDirectory, revocationFileName)
	if err := os.Rename(path, path+".foreign"); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("disable the revocations that this machine saved as another node: %w", err)
	}
	s.Logger.Warn("ignoring the revocations of access keys that this machine saved as another node", "path", path+".foreign")
	return nil
}

// isOwnerOf reports whether this node is the last that has started with stateDirectory.
func (s *server) isOwnerOf(stateDirectory string) bool {
	content, _ := os.ReadFile(filepath.Join(stateDirectory, ownerFileName)) // Releases up to 0.3.1 wrote none.
	return string(content) == s.formatOwnerRecord()
}

// openStateDirectory replaces Options.StateDirectory with the directory that the node is to use.
func (s *server) openStateDirectory() error {
	if err := s.adoptFormerStateDirectory(); err != nil {
		return err
	}
	if err := s.inheritRevocations(); err != nil && len(s.Cluster.Nodes[s.Index].Disks) > 0 {
		return err
	} else if err != nil {
		s.Logger.Warn("the gateway knows only the revocations of access keys that the cluster still has", "error", err)
	}
	if selected := s.getStateDirectory(); selected != s.StateDirectory {
		s.StateDirectory = selected // Its path does not depend on the node's name.
	} else if !s.isOwnerOf(selected) {
		if err := s.disableForeignRevocations(); err != nil {
			s.StateDirectory = s.selectFallbackStateDirectory(err)
		} else if err := atomicfile.Replace(filepath.Join(selected, ownerFileName), []byte(s.formatOwnerRecord()), 0o600); err != nil {
			s.Logger.Warn("cannot record the node of the state directory, so rename that directory if the node's name changes", "path", s.StateDirectory, "error", err)
		}
	}
	return nil
}

// getStateDirectory returns where the node records its drives' mount points and revoked access keys. The cache
// directory serves if Options.StateDirectory cannot be created, or is empty and either read-only or new to a node with such records.
func (s *server) getStateDirectory() string {
	err := os.MkdirAll(s.StateDirectory, 0o700)
	// Records that either directory already has must stay in force.
	if entries, _ := os.ReadDir(s.StateDirectory); err == nil && len(entries) == 0 {
		if entries, _ = os.ReadDir(s.getFallbackStateDirectory()); len(entries) > 0 {
			err = fmt.Errorf("%s is empty", s.StateDirectory)
		} else {
			err = unix.Access(s.StateDirectory, unix.W_OK)
		}
	}
	if err == nil {
		return s.StateDirectory
	}
	return s.selectFallbackStateDirectory(err)
}

func (s *server) getFallbackStateDirectory() string {
	return filepath.Join(s.Cluster.Nodes[s.Index].CacheDir, "state")
}

// selectFallbackStateDirectory returns getFallbackStateDirectory, and logs the cause.
func (s *server) selectFallbackStateDirectory(cause error) string {
	fallback := s.getFallbackStateDirectory()
	s.Logger.Warn("the node keeps its state in its cache directory; keep that subdirectory in a restore, or move its files to a writable state directory", "path", fallback, "error", cause)
	return fallback
}
