package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/system/atomicfile"
)

// rackCountFileName holds Options.RackCount, which the cluster file does not show while it has fewer nodes than racks.
const rackCountFileName = "rack-count"

func formatRackName(index int) string { return "rack" + strconv.Itoa(index) }

// applyRackCount puts node i in rack i mod options.RackCount, unless that is zero.
func applyRackCount(file *config.File, options *Options) error {
	if options.RackCount == 0 {
		return nil
	}
	for index := range file.NodeEntries {
		file.NodeEntries[index].Rack = formatRackName(index % options.RackCount)
	}
	return atomicfile.Replace(filepath.Join(options.DataDir, rackCountFileName), fmt.Appendln(nil, options.RackCount), 0o644)
}

// listRackCycle returns the racks of which an added node i gets element i mod their number. It is [""] without racks.
func listRackCycle(dataDir string, cluster *config.Cluster) ([]string, error) {
	var cycle []string
	for _, rack := range cluster.ListRacks() {
		if rack != "" && !slices.Contains(cycle, rack) {
			cycle = append(cycle, rack)
		}
	}
	if cycle == nil {
		return []string{""}, nil
	}
	content, err := os.ReadFile(filepath.Join(dataDir, rackCountFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return cycle, nil
	} else if err != nil {
		return nil, err
	}
	rackCount, err := strconv.Atoi(strings.TrimSpace(string(content)))
	for len(cycle) >= len(cluster.Nodes) && len(cycle) < min(rackCount, MaxNodeCount) {
		cycle = append(cycle, formatRackName(len(cycle)))
	}
	return cycle, err
}

// ListRacks returns the rack of each node.
func (c *Info) ListRacks() (racks layout.Racks) {
	for _, node := range c.Nodes {
		racks = append(racks, node.Rack)
	}
	return racks.Normalize()
}
