package node

import (
	"fmt"
	"math"
	"syscall"

	"shardwalk/internal/disk"
)

const (
	// baseOpenFiles covers the listeners, the logs, the metrics connections and the listing cache.
	baseOpenFiles = 96
	// openFilesPerPeer covers two lanes, and the time in which a connection is being replaced.
	openFilesPerPeer = 3
	minConnections   = 64
	// A node accepts one S3 connection for every memoryPerConnection bytes of its memory limit beyond baseMemory.
	baseMemory, memoryPerConnection = 96 << 20, 96 << 10
)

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
	maxConnections := cluster.S3.MaxConnections
	if coveredCount := max((int(cluster.Runtime.MemoryLimitBytes)-baseMemory)/memoryPerConnection, minConnections); cluster.Runtime.MemoryLimitBytes > 0 && coveredCount < maxConnections {
		maxConnections = coveredCount
		options.Logger.Warn("runtime.memory_limit_bytes allows fewer connections than s3.max_connections; further clients wait", "connections", maxConnections)
	}
	budget, err := divideOpenFileLimit(int(min(limit.Cur, math.MaxInt32)), len(cluster.Nodes), len(cluster.Nodes[options.Index].Disks), maxConnections)
	if err == nil && budget.connections < maxConnections {
		options.Logger.Warn("the limit on open files allows fewer connections than s3.max_connections; further clients wait",
			"open_files", limit.Cur, "connections", budget.connections)
	}
	return budget, err
}
