// Package layout maps keys to erasure sets and disks to nodes. The mapping is a pure function of the
// cluster's shape and placement seed, so every node computes the same one.
package layout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// MaxSetSize bounds a set so that a DiskMask holds one bit for each of its disks.
const MaxSetSize = 32

type (
	// NodeIndex is a node's position in the cluster file.
	NodeIndex uint16
	// SetIndex identifies an erasure set.
	SetIndex uint16
	// GroupIndex identifies a group: the nodes that share the same sets.
	GroupIndex uint16
	// DiskIndex is a disk's position in its set, which is also the index of the shard that it stores.
	DiskIndex uint8
)

// DiskID identifies a disk position in the cluster.
type DiskID struct {
	Set   SetIndex
	Index DiskIndex
}

func (id DiskID) String() string { return fmt.Sprintf("set %d disk %d", id.Set, id.Index) }

// Group lists nodes and the sets whose disks are all on those nodes.
type Group struct {
	Nodes []NodeIndex
	Sets  []SetIndex
}

// Shape is the input of New.
type Shape struct {
	// DiskCounts has one element for each node. Zero marks a gateway-only node.
	DiskCounts []int
	SetSize    int
	Parity     int
	// PlacementSeed keys the placement hash, so clients cannot aim keys at one set.
	PlacementSeed uint64
	// SampleSpacing is the mean number of a bucket's keys for each key in its sample index. Zero selects
	// 1000; tests lower it to get small listing blocks.
	SampleSpacing int
}

// Layout is immutable and safe for concurrent use.
type Layout struct {
	shape     Shape
	groups    []Group
	setNodes  [][]NodeIndex
	setGroups []GroupIndex
	nodeDisks [][]DiskID
}

// New validates shape and assigns disks to sets. An error names the valid alternatives.
func New(shape Shape) (*Layout, error) {
	var storageNodes []NodeIndex
	disksPerNode := 0
	for index, diskCount := range shape.DiskCounts {
		if diskCount == 0 {
			continue
		}
		if diskCount < 0 || disksPerNode != 0 && diskCount != disksPerNode {
			return nil, fmt.Errorf("node %d has %d disks, expected %d or none: all storage nodes need the same disk count", index, diskCount, max(disksPerNode, 1))
		}
		disksPerNode = diskCount
		storageNodes = append(storageNodes, NodeIndex(index))
	}
	if err := validateCode(len(storageNodes)*disksPerNode, shape.SetSize, shape.Parity); err != nil {
		return nil, err
	}
	layout := &Layout{shape: shape, nodeDisks: make([][]DiskID, len(shape.DiskCounts))}
	for len(storageNodes) > 0 {
		groupSize := shape.SetSize
		if len(storageNodes) < 2*shape.SetSize {
			groupSize = len(storageNodes)
		}
		layout.addGroup(storageNodes[:groupSize], disksPerNode)
		storageNodes = storageNodes[groupSize:]
	}
	return layout, nil
}

func validateCode(diskCount, setSize, parity int) error {
	var cause string
	switch {
	case diskCount == 0:
		return errors.New("the cluster has no disks: at least one node needs a disk")
	case setSize < 1 || setSize > MaxSetSize:
		cause = fmt.Sprintf("set size %d is outside 1 to %d", setSize, MaxSetSize)
	case diskCount%setSize != 0:
		cause = fmt.Sprintf("%d disks do not divide into sets of %d", diskCount, setSize)
	case parity < 0 || parity == 0 && setSize > 1:
		cause = fmt.Sprintf("parity %d is invalid for set size %d", parity, setSize)
	case setSize <= 3*parity:
		cause = fmt.Sprintf("set size %d must exceed 3 times the parity %d, or one restored disk could hide an acknowledged write", setSize, parity)
	default:
		return nil
	}
	var alternatives []string
	for size := MaxSetSize; size >= 4; size-- {
		if diskCount%size == 0 {
			alternatives = append(alternatives, fmt.Sprintf("set size %d with parity at most %d", size, (size-1)/3))
		}
	}
	alternatives = append(alternatives, "set size 1 with parity 0 (no redundancy)")
	return fmt.Errorf("%s; valid layouts for %d disks: %s", cause, diskCount, strings.Join(alternatives, ", "))
}

// addGroup assigns the nodes' disks to new sets round-robin, which spreads each set evenly.
func (l *Layout) addGroup(nodes []NodeIndex, disksPerNode int) {
	group := Group{Nodes: nodes}
	for position := range len(nodes) * disksPerNode {
		if position%l.shape.SetSize == 0 {
			group.Sets = append(group.Sets, SetIndex(len(l.setNodes)))
			l.setNodes = append(l.setNodes, nil)
			l.setGroups = append(l.setGroups, GroupIndex(len(l.groups)))
		}
		set, node := len(l.setNodes)-1, nodes[position%len(nodes)]
		l.nodeDisks[node] = append(l.nodeDisks[node], DiskID{SetIndex(set), DiskIndex(len(l.setNodes[set]))})
		l.setNodes[set] = append(l.setNodes[set], node)
	}
	l.groups = append(l.groups, group)
}

// SetSize returns N, the number of disks in a set.
func (l *Layout) SetSize() int { return l.shape.SetSize }

// Parity returns P, the number of disks that a set may lose.
func (l *Layout) Parity() int { return l.shape.Parity }

// Quorum returns Q = N - P.
func (l *Layout) Quorum() int { return l.shape.SetSize - l.shape.Parity }

// SetCount returns the number of sets.
func (l *Layout) SetCount() int { return len(l.setNodes) }

// SampleSpacing returns Shape.SampleSpacing or its default. A bucket has at most one sample for each key of its home set.
func (l *Layout) SampleSpacing() int { return max(cmp.Or(l.shape.SampleSpacing, 1000), l.SetCount()) }

// NodeCount returns the number of nodes, gateway-only nodes included.
func (l *Layout) NodeCount() int { return len(l.nodeDisks) }

// Groups returns the groups by GroupIndex. The caller must not modify them.
func (l *Layout) Groups() []Group { return l.groups }

// IsWide reports whether the cluster has so many groups that a node should connect to few nodes of each.
func (l *Layout) IsWide() bool { return len(l.groups) > 8 }

// GetGroup returns the group that holds set.
func (l *Layout) GetGroup(set SetIndex) GroupIndex { return l.setGroups[set] }

// GetNode returns the node that holds disk.
func (l *Layout) GetNode(disk DiskID) NodeIndex { return l.setNodes[disk.Set][disk.Index] }

// GetDisks returns a node's disks, in the order of its directories in the cluster file.
func (l *Layout) GetDisks(node NodeIndex) []DiskID { return l.nodeDisks[node] }

// HashName returns the keyed hash of a name within a scope, such as an object name within a bucket id.
func (l *Layout) HashName(scope uint64, name string) uint64 {
	return xxh3.HashStringSeed(name, mixBits(l.shape.PlacementSeed^scope))
}

// LocateSet returns the set that stores name. It uses the low half of HashName.
func (l *Layout) LocateSet(scope uint64, name string) SetIndex {
	return SetIndex(uint64(uint32(l.HashName(scope, name))) * uint64(len(l.setNodes)) >> 32)
}

// RankNodes returns the first count of nodes in the rendezvous order of roleHash.
func RankNodes(nodes []NodeIndex, roleHash uint64, count int) []NodeIndex {
	compareScores := func(a, b NodeIndex) int {
		return cmp.Compare(mixBits(roleHash+mixBits(uint64(a))), mixBits(roleHash+mixBits(uint64(b))))
	}
	ranked := make([]NodeIndex, 0, count+1)
	for _, node := range nodes {
		if len(ranked) == count && compareScores(node, ranked[count-1]) > 0 {
			continue
		}
		index, _ := slices.BinarySearchFunc(ranked, node, compareScores)
		ranked = slices.Insert(ranked, index, node)
		ranked = ranked[:min(len(ranked), count)]
	}
	return ranked
}

// mixBits is the SplitMix64 output function.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
