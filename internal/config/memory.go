package config

import (
	"maps"
	"math"
	"slices"
)

const (
	// The nodes of a machine take machineMemoryShare of its memory. The rest is the page cache, which holds the indexes.
	machineMemoryShare = 0.375
	maxMemoryFactor    = 16
)

// memoryKeys are the settings that ScaleMemory derives.
var memoryKeys = []string{"runtime.memory_limit_bytes", "listing.memory_cache_bytes", "storage.disk_cache_bytes"}

// hasMemoryKey reports whether a table, which assignFields has accepted, sets any of memoryKeys.
func hasMemoryKey(table map[string]any) bool {
	values := map[string]any{}
	_ = flattenTable(table, "", values) // assignFields has reported any error.
	return slices.ContainsFunc(slices.Collect(maps.Keys(values)), func(key string) bool { return slices.Contains(memoryKeys, key) })
}

// ScaleMemory raises the default memory limit and caches to fit a machine with machineBytes that runs the node with
// the given host name, unless the operator has set any of the three. The caches grow more slowly than the limit,
// because a limit near the live heap costs a third of the CPU in garbage collection (journal/decisions/disks/density.md).
func (c *Cluster) ScaleMemory(machineBytes uint64, host string) {
	if c.hasMemorySetting {
		return
	}
	nodeCount, defaults := 0, GetDefaultSettings()
	for _, node := range c.Nodes {
		if node.Host == host {
			nodeCount++
		}
	}
	factor := min(max(machineMemoryShare*float64(machineBytes)/float64(max(nodeCount, 1))/float64(defaults.Runtime.MemoryLimitBytes), 1), maxMemoryFactor)
	scaleSize := func(size ByteSize, factor float64) ByteSize { return ByteSize(float64(size/MiB)*factor) * MiB }
	c.Runtime.MemoryLimitBytes = scaleSize(defaults.Runtime.MemoryLimitBytes, factor)
	c.Listing.MemoryCacheBytes = scaleSize(defaults.Listing.MemoryCacheBytes, math.Sqrt(factor))
	c.Storage.DiskCacheBytes = scaleSize(defaults.Storage.DiskCacheBytes, math.Sqrt(factor))
}
