package node

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/disk"
	"shardwalk/internal/store/placement"
)

// formatConcurrency is high because formatting mostly waits for syncs.
const formatConcurrency = 32

// FormatCluster formats all disks of a cluster whose file does not exist yet, under a new incarnation.
func FormatCluster(cluster *config.Cluster) error {
	table, err := placement.EncodeNewClusterTable(cluster.Layout)
	if err != nil {
		return err
	}
	return formatDisks(cluster, cluster.Layout.GetPlacement().StorageNodes(), table)
}

// FormatNode formats the disks of one node, which gets its incarnation from "shardwalk cluster create" or from an existing cluster.
func FormatNode(cluster *config.Cluster, node layout.NodeIndex) error {
	table, err := placement.EncodeFormattedNodeTable(cluster.Layout, node)
	if err != nil {
		return err
	}
	return formatDisks(cluster, []layout.NodeIndex{node}, table)
}

// formatDisks formats the disks of nodes as complete and empty. It changes nothing unless all are blank.
func formatDisks(cluster *config.Cluster, nodes []layout.NodeIndex, table []byte) error {
	for _, node := range nodes {
		for _, path := range cluster.Nodes[node].Disks {
			if err := disk.CheckFormattable(vfs.Default, path, cluster.ClusterID); err != nil {
				return fmt.Errorf("no disk was formatted, because every directory must be accessible and empty or missing: %w", err)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(formatConcurrency)
	for _, node := range nodes {
		for position, id := range cluster.Layout.GetDisks(node) {
			group.Go(func() error {
				return disk.FormatWithTable(vfs.Default, cluster.Nodes[node].Disks[position], cluster.ClusterID, id, table)
			})
		}
	}
	return group.Wait()
}

// CreateDirectories creates the missing disk directories of an added node. Its server fills them, so they need no formatting.
func CreateDirectories(member *config.Node) (err error) {
	for _, path := range member.Disks {
		err = errors.Join(err, os.MkdirAll(path, 0o700))
	}
	return err
}
