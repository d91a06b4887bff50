package layout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// findLowestDiskCount tries every order of racks[first:].
func findLowestDiskCount(racks Racks, first int, sets []Set) int {
	lowest := racks.MeasureSets(sets, 1).DiskCount
	for other := first; other < len(racks); other++ {
		if !slices.Contains(racks[first:other], racks[other]) {
			racks[first], racks[other] = racks[other], racks[first]
			lowest = min(lowest, findLowestDiskCount(racks, first+1, sets))
			racks[first], racks[other] = racks[other], racks[first]
		}
	}
	return lowest
}

func TestOrderOfNodesIsOptimal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 40 {
		nodeCount, setSize := 3+random.IntN(5), 4+random.IntN(3)
		cluster, err := New(Shape{DiskCounts: slices.Repeat([]int{setSize}, nodeCount), SetSize: setSize, Parity: 1})
		if err != nil {
			t.Fatal(err)
		}
		var racks, ordered Racks
		for range nodeCount {
			racks = append(racks, fmt.Sprint(random.IntN(5)))
		}
		table := cluster.GetPlacement().Table
		for _, node := range racks.OrderNodes(table) {
			ordered = append(ordered, racks[node])
		}
		if actual, expected := ordered.MeasureSets(table.Sets, 1).DiskCount, findLowestDiskCount(racks, 0, table.Sets); actual != expected {
			t.Errorf("racks=%v, setSize=%d: expected at most %d disks of a set in a rack, actual %d", racks, setSize, expected, actual)
		}
	}
}
