package admin

import (
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
)

// Set 0 moves from the nodes 1 to 4 onto the nodes 5 to 8.
func TestSafeToStopDuringAMove(t *testing.T) {
	const sources, targets = "store1,store2,store3,store4", "store5,store6"
	switchMove := func(table *layout.Table) { table.SwitchMove(table.Moves[0]) }
	for name, test := range map[string]struct {
		editTable func(*layout.Table)
		diskState DiskState
		isSafe    map[string]bool
	}{
		"copy":           {func(*layout.Table) {}, DiskHealthy, map[string]bool{"store1": true, "store5": true, "store1,store5": true, "store1,store6": false, targets: false}},
		"paused copy":    {func(table *layout.Table) { table.IsPaused = true }, DiskHealthy, map[string]bool{targets: true, sources: false}},
		"handoff":        {switchMove, DiskOffline, map[string]bool{"store1": false, sources: false}},
		"healed handoff": {switchMove, DiskHealthy, map[string]bool{sources: true, targets: false}},
		"removed node": {func(table *layout.Table) {
			switchMove(table)
			table.Handoffs, table.Nodes[0].State = nil, layout.NodeRemoved
		}, DiskHealthy, map[string]bool{"store1": true, "store9": false}},
	} {
		cluster, table := newMovingCluster(t)
		test.editTable(table)
		if err := cluster.Layout.AdoptTable(table); err != nil {
			t.Fatal(err)
		}
		reports := make([]nodeReport, len(table.Nodes))
		for index, location := range table.Sets[0].Disks {
			reports[location.Node].Disks = []DiskStatus{{Set: table.Sets[0].ID, Index: layout.DiskIndex(index), State: test.diskState}}
		}
		status := buildStatus(cluster, reports)
		for nodeNames, isSafe := range test.isSafe {
			if err := status.CheckSafeToStop(strings.Split(nodeNames, ",")); (err == nil) != isSafe {
				t.Errorf("%s: expected isSafe=%t for %s, actual error=%v", name, isSafe, nodeNames, err)
			}
		}
	}
}

func newMovingCluster(t *testing.T) (*config.Cluster, *layout.Table) {
	cluster, err := config.NewFile(4, 1, []config.NodeEntry{config.NewNodeEntry("store{1..4}", "/cache", []string{"/disk"})}).Resolve("/")
	if err != nil {
		t.Fatal(err)
	}
	table := cluster.Layout.GetPlacement().NewSuccessor()
	child := layout.Set{ID: 1, Range: table.Sets[0].Range}
	for _, name := range []string{"store5", "store6", "store7", "store8"} {
		child.Disks = append(child.Disks, layout.Location{Drive: layout.Drive{Node: layout.NodeIndex(len(table.Nodes))}, Origin: child.ID})
		table.Nodes = append(table.Nodes, layout.Member{Name: name, Host: name, Drives: []string{"/disk"}, State: layout.NodeActive})
	}
	table.NextSet, table.Moves = child.ID+1, []layout.Move{{Parent: table.Sets[0], Children: []layout.Set{child}}}
	return cluster, table
}
