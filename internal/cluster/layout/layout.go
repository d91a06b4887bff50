// Package layout maps keys to erasure sets and disks to nodes. A Layout holds what never changes: the set size,
// the parity and the placement hash. Its Placement says which sets and nodes exist now, and is replaced as a
// whole when machines are added or removed.
package layout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// MaxSetSize bounds a set so that a DiskMask holds one bit for each of its disks.
const MaxSetSize = 32

// MaxNodeCount bounds the node indexes. A version counter has 15 bits for one, and their highest value marks a reproposal.
const MaxNodeCount = 1<<15 - 1

type (
	// NodeIndex is a node's position in the cluster file.
	NodeIndex uint16
	// SetIndex identifies an erasure set. An id is never reused, and the ids of the sets that serve have gaps.
	SetIndex uint16
	// GroupIndex is the position of a group in one Placement.
	GroupIndex uint16
	// DiskIndex is a disk's position in its set, which is also the index of the shard that it stores.
	DiskIndex uint8
)

// DiskID identifies a disk position in the cluster.
type DiskID struct {
	Set   SetIndex  `json:"Set"`
	Index DiskIndex `json:"Index"`
}

func (id DiskID) String() string { return fmt.Sprintf("set %d disk %d", id.Set, id.Index) }

// Shape describes a cluster as it was created.
type Shape struct {
	// DiskCounts has one element for each node. Zero marks a gateway-only node, or one that was added later.
	DiskCounts []int
	// AddedNodes are those that were added later.
	AddedNodes []NodeIndex
	SetSize    int
	Parity     int
	// PlacementSeed keys the placement hash, so clients cannot aim keys at one set.
	PlacementSeed uint64
	// SampleSpacing is the mean number of a bucket's keys for each key in its sample index. Zero selects
	// 1000; tests lower it to get small listing blocks.
	SampleSpacing int
}

// Layout is one node's view of the cluster. It is safe for concurrent use.
type Layout struct {
	shape   Shape
	initial *Placement
	current atomic.Pointer[Placement]
	// refreshRequests holds a token after RequestRefresh.
	refreshRequests chan struct{}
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
	table := new(Table)
	for _, diskCount := range shape.DiskCounts {
		table.Nodes = append(table.Nodes, Member{Drives: make([]string, diskCount), State: NodeActive})
	}
	for len(storageNodes) > 0 {
		groupSize := shape.SetSize
		if len(storageNodes) < 2*shape.SetSize {
			groupSize = len(storageNodes)
		}
		table.addInitialGroup(storageNodes[:groupSize], disksPerNode, shape.SetSize)
		storageNodes = storageNodes[groupSize:]
	}
	// These ranges equal the rule set = hash * setCount >> 32, which is part of the disk format.
	setCount := uint64(len(table.Sets))
	for index := range setCount {
		table.Sets[index].Range = HashRange{(index*HashCount + setCount - 1) / setCount, ((index+1)*HashCount + setCount - 1) / setCount}
	}
	return newLayout(shape, table), nil
}

func newLayout(shape Shape, initial *Table) *Layout {
	layout := &Layout{shape: shape, initial: newPlacement(initial, nil), refreshRequests: make(chan struct{}, 1)}
	layout.current.Store(layout.initial)
	return layout
}

// NewInitialView returns a Layout of the same cluster that has adopted no table.
func (l *Layout) NewInitialView() *Layout { return newLayout(l.shape, l.initial.Table) }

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

// addInitialGroup assigns the nodes' drives to new sets round-robin, which spreads each set evenly.
func (t *Table) addInitialGroup(nodes []NodeIndex, drivesPerNode, setSize int) {
	for position := range len(nodes) * drivesPerNode {
		if position%setSize == 0 {
			t.Sets = append(t.Sets, Set{ID: t.NextSet})
			t.NextSet++
		}
		set := &t.Sets[len(t.Sets)-1]
		set.Disks = append(set.Disks, Location{Drive{nodes[position%len(nodes)], position / len(nodes)}, set.ID})
	}
}

// GetPlacement returns the newest placement that the node knows.
func (l *Layout) GetPlacement() *Placement { return l.current.Load() }

// GetInitialPlacement returns version 0.
func (l *Layout) GetInitialPlacement() *Placement { return l.initial }

// ValidateTable checks that AdoptTable would accept table.
func (l *Layout) ValidateTable(table *Table) error {
	if err := table.validate(l.shape.SetSize); err != nil {
		return fmt.Errorf("placement table version %d is invalid: %w", table.Version, err)
	}
	return nil
}

// AdoptTable makes a decided table the current one, if the node has none or its own precedes it.
func (l *Layout) AdoptTable(table *Table) error {
	if err := l.ValidateTable(table); err != nil {
		return err
	}
	for previous := l.current.Load(); previous == l.initial || previous.Precedes(table.Lineage); previous = l.current.Load() {
		if l.current.CompareAndSwap(previous, newPlacement(table, previous.knownSets)) {
			close(previous.superseded)
		}
	}
	return nil
}

// RequestRefresh reports a sign that a later table exists. It does not block.
func (l *Layout) RequestRefresh() {
	select {
	case l.refreshRequests <- struct{}{}:
	default:
	}
}

// RefreshRequests returns the channel that RequestRefresh signals. It has one receiver, which fetches tables.
func (l *Layout) RefreshRequests() <-chan struct{} { return l.refreshRequests }

// SetSize returns N, the number of disks in a set.
func (l *Layout) SetSize() int { return l.shape.SetSize }

// Parity returns P, the number of disks that a set may lose.
func (l *Layout) Parity() int { return l.shape.Parity }

// Quorum returns Q = N - P.
func (l *Layout) Quorum() int { return l.shape.SetSize - l.shape.Parity }

// SampleSpacing returns Shape.SampleSpacing or its default. A bucket has at most one sample for each key of its initial home set.
func (l *Layout) SampleSpacing() int {
	return max(cmp.Or(l.shape.SampleSpacing, 1000), l.initial.SetCount())
}

// NodeCount returns the number of nodes in the current table, gateway-only and removed ones included.
func (l *Layout) NodeCount() int { return len(l.GetPlacement().Nodes) }

// IsAddedNode reports whether node is one of Shape.AddedNodes.
func (l *Layout) IsAddedNode(node NodeIndex) bool { return slices.Contains(l.shape.AddedNodes, node) }

// IsWide is that of the current placement.
func (l *Layout) IsWide() bool { return l.GetPlacement().IsWide() }

// GetNode returns the node that holds disk. It accepts every set that any placement of this Layout has named.
func (l *Layout) GetNode(disk DiskID) NodeIndex { return l.GetPlacement().GetNode(disk) }

// GetDisks is that of the current placement.
func (l *Layout) GetDisks(node NodeIndex) []DiskID { return l.GetPlacement().GetDisks(node) }

// HashName returns the keyed hash of a name within a scope, such as an object name within a bucket id.
func (l *Layout) HashName(scope uint64, name string) uint64 {
	return xxh3.HashStringSeed(name, mixBits(l.shape.PlacementSeed^scope))
}

// LocateSet returns the set that now stores name. The placement hash is the low half of HashName.
func (l *Layout) LocateSet(scope uint64, name string) SetIndex {
	return l.GetPlacement().LocateHash(uint32(l.HashName(scope, name)))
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
