package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"shardwalk/internal/cluster/layout"
)

// drive is the planner's view of a drive. Loads are sums of the hash range sizes of a drive's disks.
type drive struct {
	layout.Drive
	isDraining bool
	// isExcluded is set for an empty drive that the plan must leave empty.
	isExcluded bool
	// fileSystem is nil if the drive was not measured.
	fileSystem  *fileSystem
	capacity    float64
	initialLoad float64
	// target is the load that is proportional to the capacity.
	target float64
}

type fileSystem struct {
	totalBytes, availableBytes float64
	// storedBytes is the estimated size of the cluster's disks on the file system.
	storedBytes float64
	driveCount  int
}

// cluster is the part of the problem that all candidate plans share.
type cluster struct {
	*Input
	setSize int
	// drives is ordered so that the drives of a set, and those that would form a new one, are adjacent. The
	// balancer breaks ties by this order, which keeps sets on the same drives and groups small.
	drives       []drive
	driveIndexes map[layout.Drive]int
	// maxDisksPerNode bounds the disks of one set on one node.
	maxDisksPerNode int
	rackLimits
	// limitedRacks is RackPlan.LimitedRacks. repairsPartly allows a plan that leaves a part of each unsafe set as it is.
	limitedRacks  []string
	repairsPartly bool
	// indexBytes and shardBytes are the size of a disk for each hash.
	indexBytes, shardBytes float64
	// isUpperBound is Plan.IsUpperBound.
	isUpperBound bool
}

func newCluster(input *Input, rackTolerance int) (*cluster, error) {
	c := &cluster{Input: input, setSize: len(input.Table.Sets[0].Disks), driveIndexes: map[layout.Drive]int{}}
	c.addDrives()
	c.measureDrives()
	if err := c.chooseRackLimits(rackTolerance); err != nil {
		return nil, err
	}
	if err := c.chooseMaxDisksPerNode(); err != nil {
		return nil, err
	}
	c.assignTargets()
	return c, nil
}

func (c *cluster) addDrive(id layout.Drive) *drive {
	if _, isAdded := c.driveIndexes[id]; !isAdded {
		c.driveIndexes[id] = len(c.drives)
		c.drives = append(c.drives, drive{Drive: id, isDraining: c.Table.Nodes[id.Node].State != layout.NodeActive})
	}
	return &c.drives[c.driveIndexes[id]]
}

func (c *cluster) addDrives() {
	for _, set := range c.Table.Sets {
		for _, location := range set.Disks {
			c.addDrive(location.Drive).initialLoad += float64(set.Range.End - set.Range.Start)
		}
	}
	// Empty drives are ordered as a new cluster would assign them: by groups of nodes, and round-robin within each.
	var nodes []layout.NodeIndex
	var empty []layout.Drive
	for node, member := range c.Table.Nodes {
		for index := range member.Drives {
			id := layout.Drive{Node: layout.NodeIndex(node), Index: index}
			if _, isAdded := c.driveIndexes[id]; !isAdded && member.State == layout.NodeActive {
				nodes, empty = append(nodes, id.Node), append(empty, id)
			}
		}
	}
	nodes = slices.Compact(nodes)
	c.Racks.InterleaveNodes(nodes)
	ranks := map[layout.NodeIndex]int{}
	for rank, node := range nodes {
		ranks[node] = rank
	}
	getGroup := func(id layout.Drive) int { return min(ranks[id.Node]/c.setSize, max(len(nodes)/c.setSize-1, 0)) }
	slices.SortStableFunc(empty, func(a, b layout.Drive) int {
		return cmp.Or(cmp.Compare(getGroup(a), getGroup(b)), cmp.Compare(a.Index, b.Index), cmp.Compare(ranks[a.Node], ranks[b.Node]))
	})
	for _, id := range empty {
		c.addDrive(id)
	}
}

// measureDrives sets the capacities, and the size of the data.
func (c *cluster) measureDrives() {
	fileSystems := map[string]*fileSystem{}
	var share, parentShare, parentIndexBytes, parentShardBytes float64
	for index := range c.drives {
		d := &c.drives[index]
		usages := c.Usages[d.Node]
		if d.Index >= len(usages) || usages[d.Index].Error != "" {
			continue
		}
		usage := &usages[d.Index]
		name := cmp.Or(usage.FileSystem, fmt.Sprint(d.Drive))
		if fileSystems[name] == nil {
			fileSystems[name] = &fileSystem{totalBytes: float64(usage.TotalBytes), availableBytes: float64(usage.AvailableBytes)}
		}
		d.fileSystem = fileSystems[name]
		d.fileSystem.driveCount++
		d.fileSystem.availableBytes = min(d.fileSystem.availableBytes+float64(usage.CopyBytes), d.fileSystem.totalBytes)
		c.indexBytes, c.shardBytes, share = c.indexBytes+float64(usage.IndexBytes), c.shardBytes+float64(usage.ShardBytes), share+usage.Share
		parentIndexBytes, parentShardBytes = parentIndexBytes+float64(usage.ParentIndexBytes), parentShardBytes+float64(usage.ParentShardBytes)
		parentShare += usage.ParentShare
	}
	if c.isUpperBound = share == 0 && parentShare > 0; c.isUpperBound {
		c.indexBytes, c.shardBytes, share = parentIndexBytes, parentShardBytes, parentShare
	}
	hashCount := max(share*layout.HashCount, 1)
	c.indexBytes, c.shardBytes = c.indexBytes/hashCount, c.shardBytes/hashCount
	var loadedCapacity, load float64
	for index := range c.drives {
		if d := &c.drives[index]; d.fileSystem != nil {
			d.fileSystem.storedBytes += d.initialLoad * (c.indexBytes + c.shardBytes)
			// Drives of one nominal size differ a little, which must not cause moves.
			exact := max(d.fileSystem.totalBytes, 1) / float64(d.fileSystem.driveCount)
			if d.capacity = math.Exp(math.Round(50*math.Log(exact)) / 50); d.initialLoad > 0 {
				loadedCapacity, load = loadedCapacity+d.capacity, load+d.initialLoad
			}
		}
	}
	// A drive that was not measured is assumed to be as full as the others.
	for index := range c.drives {
		if d := &c.drives[index]; d.fileSystem == nil {
			d.capacity = d.initialLoad * max(loadedCapacity, 1) / max(load, 1)
		}
	}
}

func (d *drive) isUsable() bool { return !d.isDraining && !d.isExcluded && d.capacity > 0 }

// isOnline is false for a drive that has failed or whose node does not answer. A copy to it would block its move.
func (d *drive) isOnline() bool { return d.fileSystem != nil }

// countMaxDisksPerNode returns the most disks that one of sets has on one node.
func countMaxDisksPerNode(sets []layout.Set) (maxCount int) {
	for _, set := range sets {
		counts := map[layout.NodeIndex]int{}
		for _, location := range set.Disks {
			counts[location.Node]++
			maxCount = max(maxCount, counts[location.Node])
		}
	}
	return maxCount
}

// chooseMaxDisksPerNode keeps the present limit if the remaining nodes allow that. It raises the limit only so
// far that a set still survives the loss of a node.
func (c *cluster) chooseMaxDisksPerNode() error {
	driveCounts := map[layout.NodeIndex]int{}
	for _, d := range c.drives {
		if d.isUsable() {
			driveCounts[d.Node]++
		}
	}
	present := countMaxDisksPerNode(c.Table.Sets)
	for c.maxDisksPerNode = present; c.maxDisksPerNode <= c.setSize; c.maxDisksPerNode++ {
		if c.countSlots(c.maxDisksPerNode) < c.setSize {
			continue
		}
		if c.maxDisksPerNode > max(present, c.Parity) {
			return fmt.Errorf("with %d nodes left, one would hold %d of a set's %d disks, and the set survives the loss of only %d",
				len(driveCounts), c.maxDisksPerNode, c.setSize, c.Parity)
		}
		return nil
	}
	return fmt.Errorf("fewer drives would be left than the %d that a set needs", c.setSize)
}
