package layout

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// swapAttemptsPerNode bounds the search for an order with a given limit.
const swapAttemptsPerNode = 2000

// InterleaveNodes sorts nodes so that those of each rack have equal distances, and keep their order.
func (r Racks) InterleaveNodes(nodes []NodeIndex) {
	rackSizes, ranks := map[string]int{}, map[NodeIndex]int{}
	for _, node := range nodes {
		ranks[node] = rackSizes[r.GetRack(node)]
		rackSizes[r.GetRack(node)]++
	}
	slices.SortFunc(nodes, func(a, b NodeIndex) int {
		return cmp.Or(cmp.Compare((2*ranks[a]+1)*rackSizes[r.GetRack(b)], (2*ranks[b]+1)*rackSizes[r.GetRack(a)]), cmp.Compare(r.GetRack(a), r.GetRack(b)))
	})
}

// OrderNodes returns the permutation of the nodes of a new cluster that puts the fewest disks of a set in one rack. Every
// node of table, which is version 0, up to len(r) must have disks. Element i of the result is the node for index i.
func (r Racks) OrderNodes(table *Table) []NodeIndex {
	order, rackIDs := make([]NodeIndex, len(r)), map[string]int{}
	for node, rack := range r {
		if _, isListed := rackIDs[rack]; !isListed {
			rackIDs[rack] = len(rackIDs)
		}
		order[node] = NodeIndex(node)
	}
	r.InterleaveNodes(order) // That is optimal for racks of equal size, and a good start otherwise.
	search := orderSearch{order: order, setsByIndex: make([][]int, len(r)), counts: make([][]int, len(table.Sets))}
	for _, rack := range r {
		search.nodeRacks = append(search.nodeRacks, rackIDs[rack])
	}
	for setIndex, set := range table.Sets {
		search.counts[setIndex] = make([]int, len(rackIDs))
		for _, location := range set.Disks {
			search.setsByIndex[location.Node] = append(search.setsByIndex[location.Node], setIndex)
			search.counts[setIndex][search.nodeRacks[order[location.Node]]]++
		}
	}
	for {
		best := slices.Clone(order)
		if !search.lowerMaxCount() {
			return best
		}
	}
}

// orderSearch is a local search over the orders of the nodes.
type orderSearch struct {
	order     []NodeIndex
	nodeRacks []int
	// setsByIndex has the set of each disk of the node at an index of order.
	setsByIndex [][]int
	// counts has the number of disks by set and rack.
	counts [][]int
	// excess sums the amounts by which counts exceed limit.
	limit, excess int
}

// lowerMaxCount swaps nodes until the highest of counts is lower, and reports whether it succeeded.
func (s *orderSearch) lowerMaxCount() bool {
	all := slices.Concat(s.counts...)
	s.limit, s.excess = slices.Max(all)-1, 0
	for _, count := range all {
		s.excess += max(count-s.limit, 0)
	}
	random := rand.New(rand.NewPCG(0, 0))
	for attempt := 0; s.excess > 0 && attempt < swapAttemptsPerNode*len(s.order); attempt++ {
		first, second, previousExcess := random.IntN(len(s.order)), random.IntN(len(s.order)), s.excess
		if s.swapNodes(first, second); s.excess > previousExcess {
			s.swapNodes(first, second)
		}
	}
	return s.excess == 0
}

func (s *orderSearch) swapNodes(first, second int) {
	s.addDisks(first, -1)
	s.addDisks(second, -1)
	s.order[first], s.order[second] = s.order[second], s.order[first]
	s.addDisks(first, 1)
	s.addDisks(second, 1)
}

func (s *orderSearch) addDisks(index, change int) {
	for _, set := range s.setsByIndex[index] {
		count := &s.counts[set][s.nodeRacks[s.order[index]]]
		s.excess += max(*count+change-s.limit, 0) - max(*count-s.limit, 0)
		*count += change
	}
}
