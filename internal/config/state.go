package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"shardwalk/internal/cluster/layout"
)

const (
	// The Debian package has its files and its systemd StateDirectory in these directories.
	packageConfigDirectory = "/etc/shardwalk"
	packageStateDirectory  = "/var/lib/shardwalk"
)

// ListStateRoots returns the directory that has a node's state directory, followed by the defaults that it overrides.
func (c *Cluster) ListStateRoots(index layout.NodeIndex) (roots []string) {
	if root := c.Nodes[index].StateDir; root != "" {
		roots = append(roots, root)
	}
	parents := []string{os.Getenv("STATE_DIRECTORY"), "", filepath.Dir(c.SecretsFile)}
	// systemd sets that variable only for the service, and a command must find the same directory.
	if _, err := os.Stat(packageStateDirectory); err == nil && filepath.Dir(c.SecretsFile) == packageConfigDirectory {
		parents[1] = packageStateDirectory
	}
	for _, parent := range parents {
		if root := filepath.Join(parent, "state"); parent != "" && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// GetStateDirectory returns where a node keeps what it must remember outside of its drives. No change of its name, host or paths affects the result.
func (c *Cluster) GetStateDirectory(index layout.NodeIndex) string {
	return filepath.Join(c.ListStateRoots(index)[0], fmt.Sprintf("%x-%d", c.ClusterID, index))
}

// CheckStatePath fails if the state at path would be lost together with the node's cache or one of its disks.
func (n *Node) CheckStatePath(path string) error {
	for _, directory := range append([]string{n.CacheDir}, n.Disks...) {
		if strings.HasPrefix(path+"/", directory+"/") {
			return fmt.Errorf("%s is inside %s, but the state must outlast the node's cache and disk directories", path, directory)
		}
	}
	return nil
}
