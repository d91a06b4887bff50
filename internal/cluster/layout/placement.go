package layout

import (
	"context"
	"slices"
	"sort"
	"time"
)

// Group lists nodes that sets connect, and those sets. A node is in at most one group.
type Group struct {
	// ID is a hash of Sets. Two nodes that find the same ID in their tables mean the same disks.
	ID    uint64
	Nodes []NodeIndex
	Sets  []SetIndex
}

// Placement is a Table with its lookup structures. It is immutable. An operation that spans sets or groups
// takes all of them from one Placement (I15).
type Placement struct {
	*Table
	// knownSets is indexed by set id. It also has the sets of the node's earlier placements, so that a request
	// can finish with the set that it began with.
	knownSets    []*Set
	isServing    []bool
	groups       []Group
	nodeGroups   []GroupIndex
	nodeDisks    [][]DiskID
	storageNodes []NodeIndex
	columnCount  int
	superseded   chan struct{}
}

func newPlacement(table *Table, previousSets []*Set) *Placement {
	p := &Placement{
		Table: table, knownSets: make([]*Set, table.NextSet), isServing: make([]bool, table.NextSet),
		nodeGroups: make([]GroupIndex, len(table.Nodes)), nodeDisks: make([][]DiskID, len(table.Nodes)), superseded: make(chan struct{}),
	}
	copy(p.knownSets, previousSets)
	for _, set := range table.ListStoredSets() {
		p.knownSets[set.ID] = &set
	}
	for _, set := range table.Sets {
		p.isServing[set.ID] = true
		for index, location := range set.Disks {
			p.nodeDisks[location.Node] = append(p.nodeDisks[location.Node], DiskID{set.ID, DiskIndex(index)})
		}
	}
	isGrouped := make([]bool, len(table.Nodes))
	for node, disks := range p.nodeDisks {
		if len(disks) == 0 {
			continue
		}
		p.storageNodes = append(p.storageNodes, NodeIndex(node))
		if !isGrouped[node] {
			p.addGroup(NodeIndex(node), isGrouped)
		}
	}
	p.columnCount = computeColumnCount(p.groups)
	return p
}

// addGroup adds the nodes and sets that are connected to first.
func (p *Placement) addGroup(first NodeIndex, isGrouped []bool) {
	group, isAdded := Group{Nodes: []NodeIndex{first}}, map[SetIndex]bool{}
	isGrouped[first] = true
	for next := 0; next < len(group.Nodes); next++ {
		p.nodeGroups[group.Nodes[next]] = GroupIndex(len(p.groups))
		for _, disk := range p.nodeDisks[group.Nodes[next]] {
			if isAdded[disk.Set] {
				continue
			}
			isAdded[disk.Set], group.Sets = true, append(group.Sets, disk.Set)
			group.ID += mixBits(uint64(disk.Set))
			for _, location := range p.knownSets[disk.Set].Disks {
				if !isGrouped[location.Node] {
					isGrouped[location.Node], group.Nodes = true, append(group.Nodes, location.Node)
				}
			}
		}
	}
	slices.Sort(group.Nodes)
	slices.Sort(group.Sets)
	p.groups = append(p.groups, group)
}

// Superseded returns a channel that is closed when the node adopts a later table.
func (p *Placement) Superseded() <-chan struct{} { return p.superseded }

// SetCount returns the number of sets that serve. Their ids are not consecutive.
func (p *Placement) SetCount() int { return len(p.Sets) }

// GetSet returns a set that this table or an earlier one of this process names, or nil.
func (p *Placement) GetSet(id SetIndex) *Set {
	if int(id) >= len(p.knownSets) {
		return nil
	}
	return p.knownSets[id]
}

// IsServing reports whether id is one of Sets.
func (p *Placement) IsServing(id SetIndex) bool { return int(id) < len(p.isServing) && p.isServing[id] }

func (p *Placement) searchSets(hash uint64) int {
	return sort.Search(len(p.Sets), func(index int) bool { return p.Sets[index].Range.End > hash })
}

// LocateHash returns the set that serves a placement hash.
func (p *Placement) LocateHash(hash uint32) SetIndex { return p.Sets[p.searchSets(uint64(hash))].ID }

// GetDescendants returns the sets that serve the range of a known set: itself, or those that have replaced it.
// The result is never empty. A peer with a later table may name a child that is only planned here, and that gives its parent.
func (p *Placement) GetDescendants(id SetIndex) []Set {
	hashes := p.knownSets[id].Range
	return p.Sets[p.searchSets(hashes.Start) : p.searchSets(hashes.End-1)+1]
}

// GetNode returns the node that holds a disk of a known set.
func (p *Placement) GetNode(disk DiskID) NodeIndex {
	return p.knownSets[disk.Set].Disks[disk.Index].Node
}

// GetDisks returns a node's disks of the sets that serve. In version 0 they are in the order of its drives.
func (p *Placement) GetDisks(node NodeIndex) []DiskID {
	if int(node) >= len(p.nodeDisks) {
		return nil
	}
	return p.nodeDisks[node]
}

// StorageNodes returns the nodes that have a disk, in ascending order. The caller must not modify them.
func (p *Placement) StorageNodes() []NodeIndex { return p.storageNodes }

// Groups returns the groups by GroupIndex. The caller must not modify them.
func (p *Placement) Groups() []Group { return p.groups }

// GetGroup returns the group of a set that serves.
func (p *Placement) GetGroup(set SetIndex) GroupIndex {
	return p.nodeGroups[p.GetNode(DiskID{Set: set})]
}

// FindGroup returns the group of node, or nil if it has no disk.
func (p *Placement) FindGroup(node NodeIndex) *Group {
	if len(p.GetDisks(node)) == 0 {
		return nil
	}
	return &p.groups[p.nodeGroups[node]]
}

// From minWideGroups groups or minWideNodes nodes on, one node cannot answer the same request of all others.
const minWideGroups, minWideNodes = 9, 145

// IsWide reports whether the cluster is so large that a node should call only its row and column (I21).
func (p *Placement) IsWide() bool {
	return len(p.groups) >= minWideGroups || len(p.Nodes) >= minWideNodes
}

// ColumnCount returns the median size of the groups, and at least 1.
func (p *Placement) ColumnCount() int { return p.columnCount }

func computeColumnCount(groups []Group) int {
	sizes := []int{1}
	for _, group := range groups {
		sizes = append(sizes, len(group.Nodes))
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}

// WaitForChange waits for duration, or until p is superseded. It reports whether ctx is still active.
func (p *Placement) WaitForChange(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-p.Superseded():
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// ListTableNodes returns the nodes of the set that holds the tables, in ascending order.
func (p *Placement) ListTableNodes() []NodeIndex {
	var nodes []NodeIndex
	for _, location := range p.Sets[0].Disks {
		nodes = append(nodes, location.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// GetDriveIndex returns the position among its node's drives of a disk that p stores.
func (p *Placement) GetDriveIndex(id DiskID) int {
	sets := p.ListStoredSets()
	for index := range sets {
		if sets[index].ID == id.Set {
			return sets[index].Disks[id.Index].Index
		}
	}
	return 0
}
