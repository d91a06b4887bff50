package layout

import (
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestSetsAreSpreadEvenlyWithinGroups(t *testing.T) {
	for _, test := range []struct{ nodeCount, diskCount, setSize, expectedGroups int }{
		{48, 8, 16, 3}, {992, 1, 16, 62}, {20, 4, 16, 1}, {4, 4, 16, 1}, {6, 2, 4, 1}, {1, 4, 4, 1}, {10, 2, 4, 2},
	} {
		cluster, err := New(Shape{DiskCounts: append(slices.Repeat([]int{test.diskCount}, test.nodeCount), 0), SetSize: test.setSize, Parity: 1})
		if err != nil || len(cluster.GetPlacement().Groups()) != test.expectedGroups {
			t.Fatalf("%+v: layout=%+v, error=%v", test, cluster, err)
		}
		for node := range NodeIndex(test.nodeCount) {
			disksBySet := map[SetIndex]int{}
			for _, disk := range cluster.GetDisks(node) {
				disksBySet[disk.Set]++
				if cluster.GetNode(disk) != node || !slices.Contains(cluster.GetPlacement().Groups()[cluster.GetPlacement().GetGroup(disk.Set)].Nodes, node) ||
					disksBySet[disk.Set] > (test.setSize+test.nodeCount-1)/test.nodeCount {
					t.Fatalf("%+v: node %d has %v", test, node, cluster.GetDisks(node))
				}
			}
		}
	}
}

func TestInvalidLayoutsNameValidOnes(t *testing.T) {
	for _, code := range [][2]int{{6, 2}, {3, 1}, {5, 1}, {4, 0}, {0, 0}} {
		_, err := New(Shape{DiskCounts: []int{6, 6}, SetSize: code[0], Parity: code[1]})
		if err == nil || !strings.Contains(err.Error(), "set size 12 with parity at most 3") {
			t.Errorf("set size and parity %v: error=%v", code, err)
		}
	}
}

// Placement is part of the disk format: a change here would hide every stored object.
func TestPlacementIsStableAndBalanced(t *testing.T) {
	cluster, err := New(Shape{DiskCounts: slices.Repeat([]int{8}, 48), SetSize: 16, Parity: 4, PlacementSeed: 1})
	if err != nil {
		t.Fatal(err)
	}
	if actual := cluster.HashName(2, "key"); actual != 0x929b8bdbaf5f426d {
		t.Errorf("HashName changed to %#x", actual)
	}
	counts := make([]int, cluster.GetPlacement().SetCount())
	for index := range 24_000 {
		counts[cluster.LocateSet(2, strconv.Itoa(index))]++
	}
	if slices.Min(counts) < 850 || slices.Max(counts) > 1150 {
		t.Errorf("keys by set: %v", counts)
	}
}

func TestRankingSurvivesRemovalOfOtherNodes(t *testing.T) {
	nodes := []NodeIndex{0, 1, 2, 3, 4, 5, 6, 7}
	for roleHash := range uint64(50) {
		ranked := RankNodes(nodes, roleHash, 3)
		remaining := slices.DeleteFunc(slices.Clone(nodes), func(node NodeIndex) bool { return node == ranked[0] })
		if actual := RankNodes(remaining, roleHash, 2); !slices.Equal(actual, ranked[1:]) {
			t.Fatalf("roleHash=%d: expected %v, actual %v", roleHash, ranked[1:], actual)
		}
	}
}
