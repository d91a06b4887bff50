package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"shardwalk/internal/config"
	"shardwalk/internal/node"
	"shardwalk/internal/tools/ports"
)

// Defaults and limits of Options.
const (
	DefaultDataDir   = "shardwalk-data"
	DefaultNodeCount = 4
	DefaultBasePort  = 9000
	MaxNodeCount     = 992
	PortsPerNode     = 3

	minDefaultDisksPerNode = 2
	stateDirectoryName     = "state"
	loopbackHost           = "127.0.0.1"
)

// openDirectory formats a new data directory or checks an existing one against options.
func openDirectory(options *Options) (*config.Cluster, error) {
	path := filepath.Join(options.DataDir, config.ClusterFileName)
	file, cluster, err := config.LoadWithFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return formatDirectory(path, options)
	}
	if err != nil {
		return nil, err
	}
	if err := checkShape(cluster, options); err != nil {
		return nil, err
	}
	previousText := string(file.Format())
	applyNetworkOptions(file, options)
	if err := applyRackCount(file, options); err != nil {
		return nil, err
	}
	if cluster, err = file.Resolve(options.DataDir); err != nil {
		return nil, err
	}
	if err := checkStartable(cluster, options); err != nil {
		return nil, err
	}
	if string(file.Format()) == previousText {
		return cluster, nil
	}
	return cluster, file.ReplaceFile(path)
}

func formatDirectory(path string, options *Options) (*config.Cluster, error) {
	nodeCount := cmp.Or(options.NodeCount, DefaultNodeCount)
	disksPerNode := options.DisksPerNode
	if disksPerNode == 0 {
		disksPerNode = minDefaultDisksPerNode
		for nodeCount*disksPerNode%cmp.Or(options.SetSize, 4*max(options.getParity(1), 1)) != 0 {
			disksPerNode++
		}
	}
	setSize := cmp.Or(options.SetSize, config.ChooseSetSize(nodeCount, disksPerNode))
	if options.SetSize == 0 && options.getParity(1) == 0 {
		setSize = 1
	}
	entries := make([]config.NodeEntry, nodeCount+options.GatewayCount+options.SpareNodeCount)
	for index := range entries {
		name := fmt.Sprintf("node%0*d", len(strconv.Itoa(len(entries)-1)), index)
		entries[index] = config.NewNodeEntry(loopbackHost, name+"/cache", nil)
		entries[index].Name, entries[index].StateDir = name, stateDirectoryName
		if entries[index].IsAdded = index >= nodeCount+options.GatewayCount; index < nodeCount || entries[index].IsAdded {
			entries[index].Disks = []string{fmt.Sprintf("%s/disk{0..%d}", name, disksPerNode-1)}
		}
	}
	file := config.NewFile(setSize, options.getParity(config.ChooseParity(setSize)), entries)
	file.Settings = GetDefaultSettings()
	options.BasePort = cmp.Or(options.BasePort, DefaultBasePort)
	applyNetworkOptions(file, options)
	if err := applyRackCount(file, options); err != nil {
		return nil, err
	}
	// The cluster file is written last, so a directory that has one is completely formatted.
	return file.CreateFiles(path, func(cluster *config.Cluster) error {
		if err := checkStartable(cluster, options); err != nil {
			return err
		}
		for index := range cluster.Nodes[nodeCount:] {
			if err := node.CreateDirectories(&cluster.Nodes[nodeCount+index]); err != nil {
				return err
			}
		}
		return node.FormatCluster(cluster)
	})
}

// GetDefaultSettings returns the settings of a new local cluster. They keep a node under 512 MiB resident.
func GetDefaultSettings() config.Settings {
	settings := config.GetDefaultSettings()
	settings.Listing.MemoryCacheBytes = 64 * config.MiB
	settings.Listing.DiskCacheBytes = 512 * config.MiB
	settings.Storage.DiskCacheBytes = 64 * config.MiB
	settings.Runtime.MemoryLimitBytes = 480 * config.MiB
	return settings
}

// checkShape refuses options that contradict the layout of an existing directory.
func checkShape(cluster *config.Cluster, options *Options) error {
	disksPerNode := max(len(cluster.Nodes[0].Disks), 1)
	nodeCount := cluster.Layout.GetPlacement().SetCount() * cluster.SetSize / disksPerNode
	addedCount := len(slices.DeleteFunc(slices.Clone(cluster.Nodes), func(member config.Node) bool { return !member.IsAdded }))
	gatewayCount := len(cluster.Nodes) - nodeCount - addedCount
	if options.NodeCount == nodeCount+addedCount {
		nodeCount += addedCount
	}
	for _, flag := range []struct {
		name              string
		requested, stored int
	}{
		{"nodes", cmp.Or(options.NodeCount, nodeCount), nodeCount},
		{"gateways", cmp.Or(options.GatewayCount, gatewayCount), gatewayCount},
		{"disks-per-node", cmp.Or(options.DisksPerNode, disksPerNode), disksPerNode},
		{"set-size", cmp.Or(options.SetSize, cluster.SetSize), cluster.SetSize},
		{"parity", options.getParity(cluster.Parity), cluster.Parity},
	} {
		if flag.requested != flag.stored {
			return fmt.Errorf("--%s %d conflicts with %s, which was formatted with --%[1]s %[4]d: omit the flag or use another --data-dir",
				flag.name, flag.requested, options.DataDir, flag.stored)
		}
	}
	for _, member := range cluster.Nodes {
		if member.Host != loopbackHost {
			return fmt.Errorf("%s describes a node on host %q, expected %s: start it with \"shardwalk server\"", options.DataDir, member.Host, loopbackHost)
		}
	}
	return nil
}

// applyNetworkOptions gives the nodes consecutive S3 ports, then RPC ports, then metrics ports. Each
// added node takes the next three ports.
func applyNetworkOptions(file *config.File, options *Options) {
	if options.BasePort != 0 {
		nodeCount := len(slices.DeleteFunc(slices.Clone(file.NodeEntries), func(entry config.NodeEntry) bool { return entry.IsAdded }))
		for index := range file.NodeEntries {
			entry := &file.NodeEntries[index]
			if entry.IsAdded {
				assignPorts(entry, options.BasePort+PortsPerNode*index)
				continue
			}
			entry.S3Port = options.BasePort + index
			entry.RPCPort = entry.S3Port + nodeCount
			entry.MetricsPort = entry.RPCPort + nodeCount
		}
	}
	if options.TLS != nil {
		file.S3.TLSCertificateFile, file.S3.TLSKeyFile = "", ""
		file.S3.TLSPrivateAuthority = *options.TLS
	}
}

// checkStartable applies the setting overrides to cluster and checks that its ports are free.
func checkStartable(cluster *config.Cluster, options *Options) error {
	if err := cluster.ApplyOverrides(options.Settings); err != nil {
		return err
	}
	for _, member := range cluster.Nodes {
		if err := ports.CheckFree(member.S3Port, member.RPCPort, member.MetricsPort); err != nil {
			return fmt.Errorf("%w: stop the process that uses the port, or choose another --base-port", err)
		}
	}
	return nil
}
