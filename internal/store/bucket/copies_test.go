package bucket

import (
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/replication/quorum"
)

// A split puts the children of a set next to each other, so the sets of the groups alternate.
func TestCopiesAreInOtherGroupsWhateverTheOrderOfTheSets(t *testing.T) {
	const groupCount, setsPerGroup = 3, 3
	diskCounts := make([]int, 4*groupCount)
	for index := range diskCounts {
		diskCounts[index] = setsPerGroup
	}
	cluster, err := layout.New(layout.Shape{DiskCounts: diskCounts, SetSize: 4, Parity: 1})
	expectError(t, err, nil)
	initial := cluster.GetPlacement()
	alternating := initial.NewSuccessor()
	for position := range alternating.Sets {
		alternating.Sets[position].Disks = initial.Sets[position%groupCount*setsPerGroup].Disks
	}
	store := New(&quorum.Client{Layout: cluster}, nil)
	for _, table := range []*layout.Table{initial.Table, alternating} {
		expectError(t, cluster.AdoptTable(table), nil)
		for _, home := range table.Sets {
			firstNodes := map[layout.NodeIndex]bool{}
			for _, set := range append(store.listCopySets(home.ID), home.ID) {
				firstNodes[table.Sets[set].Disks[0].Node] = true
			}
			if len(firstNodes) != groupCount {
				t.Errorf("version %d: set %d and its copies %v are in %d groups, expected %d", table.Version, home.ID, store.listCopySets(home.ID), len(firstNodes), groupCount)
			}
		}
	}
}
