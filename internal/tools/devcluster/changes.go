package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"shardwalk/internal/admin"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/node"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/system/atomicfile"
	"shardwalk/internal/system/pidfile"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/ports"
)

// Another process adds nodes by appending them to the cluster file. The supervisor notices that, starts them as
// its own children, and lists them in the info file.

const (
	changePollInterval = 200 * time.Millisecond
	tableTimeout       = time.Second
	addTimeout         = 2 * time.Minute
	addLockFileName    = "add.pid"
)

// CheckChangeable fails unless a supervisor runs in dataDir, and has written its info file.
func CheckChangeable(dataDir string) error {
	if _, isRunning := pidfile.FindHolder(filepath.Join(dataDir, lockFileName)); !isRunning {
		return fmt.Errorf("no \"shardwalk dev\" runs in %s: start it, or pass its --data-dir", dataDir)
	}
	_, err := ReadInfo(filepath.Join(dataDir, InfoFileName))
	return err
}

// RequestNodes makes the supervisor of dataDir start more nodes, and returns their names once the info file has them.
func RequestNodes(ctx context.Context, dataDir string, count, disksPerNode int) ([]string, error) {
	lock, err := pidfile.Acquire(filepath.Join(dataDir, addLockFileName))
	if err != nil {
		return nil, fmt.Errorf("another command is adding nodes: %w", err)
	}
	defer lock.Close()
	names, err := AppendNodes(dataDir, count, disksPerNode)
	for deadline := time.Now().Add(addTimeout); err == nil; err = cmp.Or(ctx.Err(), CheckChangeable(dataDir)) {
		clusterInfo, err := ReadInfo(filepath.Join(dataDir, InfoFileName))
		if err == nil && clusterInfo.Nodes[len(clusterInfo.Nodes)-1].Name == names[count-1] {
			return names, nil
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("the new nodes are not ready after %v: see the output of \"shardwalk dev\"", addTimeout)
		}
		time.Sleep(readyPollInterval)
	}
	return nil, err
}

// AppendNodes adds entries for count nodes to the cluster file, and returns their names. They take the first free
// ports after those in use. A zero disksPerNode is that of the first node.
func AppendNodes(dataDir string, count, disksPerNode int) ([]string, error) {
	path := filepath.Join(dataDir, config.ClusterFileName)
	cluster, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	if len(cluster.Nodes)+count > MaxNodeCount {
		return nil, fmt.Errorf("--nodes %d would give the cluster more than %d nodes", count, MaxNodeCount)
	}
	racks, err := listRackCycle(dataDir, cluster)
	if err != nil {
		return nil, err
	}
	var names []string
	var entries []config.NodeEntry
	first, port := cluster.Nodes[0], cluster.Nodes[len(cluster.Nodes)-1].MetricsPort+1
	for ; len(names) < count; port += PortsPerNode {
		if port < math.MaxUint16 && ports.CheckFree(port, port+1, port+2) != nil {
			continue
		}
		name := fmt.Sprintf("node%0*d", len(first.Name)-len("node"), len(cluster.Nodes)+len(names))
		entry := config.NewNodeEntry(loopbackHost, name+"/cache", []string{fmt.Sprintf("%s/disk{0..%d}", name, cmp.Or(disksPerNode, len(first.Disks))-1)})
		entry.Name, entry.Rack, entry.IsAdded = name, racks[(len(cluster.Nodes)+len(names))%len(racks)], true
		entry.StateDir = stateDirectoryName
		assignPorts(&entry, port)
		names, entries = append(names, name), append(entries, entry)
	}
	return names, config.AppendNodeEntries(path, entries)
}

func assignPorts(entry *config.NodeEntry, firstPort int) {
	entry.S3Port, entry.RPCPort, entry.MetricsPort = firstPort, firstPort+1, firstPort+2
}

// FollowChanges calls ApplyChanges at intervals until ctx ends. No other method may run meanwhile.
func (c *Cluster) FollowChanges(ctx context.Context) {
	var reported string
	for {
		if !timing.Sleep(ctx, changePollInterval) {
			return
		}
		if err := c.ApplyChanges(ctx); err != nil && err.Error() != reported && ctx.Err() == nil {
			reported = err.Error()
			fmt.Fprintln(c.options.Progress, reported)
		}
	}
}

// ApplyChanges starts the nodes that the cluster file has gained, and brings the info file up to date with the placement table.
func (c *Cluster) ApplyChanges(ctx context.Context) error {
	nodeCount, version := len(c.Info.Nodes), c.Layout.GetPlacement().Version
	err := c.startAddedNodes(ctx)
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	_ = c.fetchTable(ctx) // The node may be down, and the next call asks another.
	if len(c.Info.Nodes) == nodeCount && c.Layout.GetPlacement().Version == version {
		return err
	}
	return errors.Join(err, c.writeInfo())
}

func (c *Cluster) startAddedNodes(ctx context.Context) error {
	info, err := os.Stat(c.ClusterFilePath)
	if err != nil || info.Size() == c.clusterFileSize {
		return err
	}
	configuration, err := config.Load(c.ClusterFilePath)
	if err != nil {
		return err
	}
	described, err := c.buildInfo(configuration)
	if err != nil {
		return err
	}
	c.clusterFileSize = info.Size()
	firstIndex := len(c.Info.Nodes)
	for index := firstIndex; index < len(described.Nodes); index++ {
		c.Info.Nodes, c.processes = append(c.Info.Nodes, described.Nodes[index]), append(c.processes, nil)
		if err := errors.Join(node.CreateDirectories(&configuration.Nodes[index]), c.StartNode(index)); err != nil {
			return err
		}
		c.Info.Nodes[index].PID = c.processes[index].command.Process.Pid
	}
	return c.waitForNodes(ctx, firstIndex)
}

func (c *Info) newRootClients(endpoints []string) ([]*s3client.Client, error) {
	tlsConfig, err := config.NewClientTLSConfig(c.CACertificate)
	if err != nil {
		return nil, err
	}
	return s3client.NewClients(s3client.Config{AccessKey: c.AccessKey, SecretKey: c.SecretKey, TLS: tlsConfig}, endpoints)
}

// fetchTable gives Layout the table of one node. After a failure, the next call asks the next node.
func (c *Cluster) fetchTable(ctx context.Context) error {
	if c.tableClient == nil {
		clients, err := c.Info.newRootClients([]string{c.Info.Nodes[c.tableNode%len(c.Info.Nodes)].Endpoint})
		if err != nil {
			return err
		}
		c.tableClient = &admin.Client{S3: clients[0]}
	}
	table, err := c.tableClient.GetTable(ctx)
	if err != nil {
		c.closeTableClient()
		c.tableNode++
		return err
	}
	return c.Layout.AdoptTable(table)
}

func (c *Cluster) closeTableClient() {
	if c.tableClient != nil {
		c.tableClient.S3.Close()
		c.tableClient = nil
	}
}

func (c *Cluster) writeInfo() error {
	c.Info.ApplyTable(c.Layout.GetPlacement().Table)
	content, err := json.MarshalIndent(c.Info, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Replace(c.InfoPath, append(content, '\n'), config.SecretsFileMode)
}

// ApplyTable sets the fields that follow the placement table.
func (c *Info) ApplyTable(table *layout.Table) {
	c.TableVersion = table.Version
	sets, labels := table.ListStoredSets(), map[layout.Drive]int{}
	for _, set := range sets {
		for _, location := range set.Disks {
			if label, isSet := labels[location.Drive]; !isSet || int(set.ID) < label {
				labels[location.Drive] = int(set.ID)
			}
		}
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, set := range sets {
			lowest := labels[slices.MinFunc(set.Disks, func(a, b layout.Location) int { return labels[a.Drive] - labels[b.Drive] }).Drive]
			for _, location := range set.Disks {
				hasChanged, labels[location.Drive] = hasChanged || labels[location.Drive] != lowest, lowest
			}
		}
	}
	for index := range c.Nodes {
		member := &c.Nodes[index]
		member.IsRemoved = index < len(table.Nodes) && table.Nodes[index].State == layout.NodeRemoved
		for position := range member.Disks {
			label, isUsed := labels[layout.Drive{Node: layout.NodeIndex(index), Index: position}]
			if member.Disks[position].Set = label; !isUsed {
				member.Disks[position].Set = -1
			}
		}
	}
}
