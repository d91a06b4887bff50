package statedir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"shardwalk/internal/disk"
	"shardwalk/internal/system/atomicfile"
)

// A restored copy of the cluster has the cluster id and the node indexes of its original. On the same machine it would
// overwrite the original's sync marks, and its revocations would apply to the original. This file keeps the two apart.

const usageFileName = "usage.json"

var errOtherCopy = errors.New("it was last used by another copy of this node")

// usage describes the node that last started with a state directory.
type usage struct {
	// Directory differs from the directory's path once that has been moved or copied.
	Directory string   `json:"directory"`
	Address   string   `json:"address"`
	CacheDir  string   `json:"cache_dir"`
	Disks     []string `json:"disks"`
	// ReplacedDisks still had disks when the node started with other paths and another address, as after a restore or in a drill.
	ReplacedDisks []string `json:"replaced_disks,omitempty"`
}

func (d *Directory) getUsagePath() string { return filepath.Join(d.Path, usageFileName) }

func hasCommonPath(paths, otherPaths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return slices.Contains(otherPaths, path) })
}

// isOtherDisk reports whether path has a disk, and is no alias of one of the node's disk paths.
func (d *Directory) isOtherDisk(path string) bool {
	info, err := os.Stat(path)
	return err == nil && disk.HasIdentityFile(path) && !slices.ContainsFunc(d.node.Disks, func(ownPath string) bool {
		ownInfo, err := os.Stat(ownPath)
		return err == nil && os.SameFile(info, ownInfo)
	})
}

// checkLastUsage returns the record for this start. Its error wraps errOtherCopy if the directory has the state of other disks.
func (d *Directory) checkLastUsage() (usage, error) {
	current := usage{Directory: d.Path, Address: d.node.GetAddress(d.node.RPCPort), CacheDir: d.node.CacheDir, Disks: d.node.Disks}
	var last usage
	content, _ := os.ReadFile(d.getUsagePath()) // A directory without an intact record is accepted.
	if json.Unmarshal(content, &last) != nil || last.Directory != d.Path {
		return current, nil
	}
	if current.ReplacedDisks = last.ReplacedDisks; hasCommonPath(last.Disks, current.Disks) {
		return current, nil
	}
	hasOtherAddress, hasOtherCache := last.Address != current.Address, last.CacheDir != current.CacheDir
	// A node that has only changed its disk paths does not access the former drives, which may hang.
	hasOtherDisks := (hasOtherAddress || hasOtherCache) && slices.ContainsFunc(last.Disks, d.isOtherDisk)
	// An original that has not been upgraded yet still has its sync marks in its cache directory.
	cachedNames, _ := listFiles(d.node.CacheDir, d.isHistoryFile)
	isGateway := len(last.Disks)+len(current.Disks) == 0
	if hasCommonPath(last.ReplacedDisks, current.Disks) || hasOtherCache && (hasOtherDisks || len(cachedNames) > 0 || isGateway && hasOtherAddress) {
		return current, fmt.Errorf("%w, with the address %s, cache_dir %s and the disks [%s]; "+
			"if that copy was a restore drill, delete the directory; if this node replaces it, delete only the file %s there; if this node is a drill, change nothing there",
			errOtherCopy, last.Address, last.CacheDir, strings.Join(last.Disks, ", "), usageFileName)
	}
	if hasOtherDisks {
		current.ReplacedDisks = append(current.ReplacedDisks, last.Disks...)
	}
	return current, nil
}

// saveUsage does not fail, because a full volume stops no node.
func (d *Directory) saveUsage(current usage) {
	content, _ := json.Marshal(current) // No field can fail to encode.
	if saved, _ := os.ReadFile(d.getUsagePath()); bytes.Equal(saved, content) {
		return
	}
	if err := atomicfile.Replace(d.getUsagePath(), content, 0o600); err != nil {
		d.logger.Warn("cannot record the disks of the state directory, so a restored copy on this machine could use it", "path", d.Path, "error", err)
	}
}
