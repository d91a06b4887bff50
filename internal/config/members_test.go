package config

import (
	"testing"

	"shardwalk/internal/cluster/layout"
)

// The placement table has added the nodes b and c to the node a.
func TestClusterFileAgainstThePlacementTable(t *testing.T) {
	newNode := func(host string, diskCount int) Node {
		return Node{Name: host, Host: host, Disks: make([]string, diskCount)}
	}
	a, b, c := newNode("a", 1), newNode("b", 1), newNode("c", 1)
	view, err := layout.New(layout.Shape{DiskCounts: []int{1}, SetSize: 1})
	if err != nil {
		t.Fatal(err)
	}
	table := view.GetPlacement().NewSuccessor()
	table.Nodes = append(table.Nodes, b.GetMember(), c.GetMember())
	if err := view.AdoptTable(table); err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct {
		nodes        []Node
		expectedHost string
		isValid      bool
	}{
		"unchanged":              {[]Node{a, b, c}, "b", true},
		"new hosts":              {[]Node{a, newNode("x", 1), newNode("y", 1)}, "x", true},
		"new host, more disks":   {[]Node{a, newNode("x", 2), c}, "x", false},
		"deleted entry":          {[]Node{a, c}, "b", false},
		"inserted entry":         {[]Node{a, newNode("x", 1), b, c}, "b", false},
		"gateway of an old file": {[]Node{a, newNode("gateway", 0)}, "b", false},
	} {
		cluster := &Cluster{Nodes: testCase.nodes, Layout: view}
		if host, err := cluster.GetNode(1).Host, cluster.CheckMembership(1); host != testCase.expectedHost || (err == nil) != testCase.isValid {
			t.Errorf("%s: expected host=%s and isValid=%t, actual host=%s and error %v", name, testCase.expectedHost, testCase.isValid, host, err)
		}
	}
}
