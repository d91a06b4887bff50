package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	withHost := func(node Node, host string) Node {
		node.Host = host
		return node
	}
	other, moved := &Cluster{Nodes: []Node{a, newNode("x", 1), c}, Layout: view}, &Cluster{Nodes: []Node{a, withHost(b, "x"), c}, Layout: view}
	if err := other.CheckOfferedTable(1, table); err == nil || !strings.Contains(err.Error(), `name = "b"`) || errors.Join(other.CheckOfferedTable(2, table), moved.CheckOfferedTable(1, table)) != nil {
		t.Errorf("expected only the node with another name to refuse the table, and to say which it had; actual %v", err)
	}
	if err := view.AdoptTable(table); err != nil {
		t.Fatal(err)
	}
	if former := moved.GetFormerAddress(1); former != "b:0" || moved.GetFormerAddress(2) != "" || other.GetFormerAddress(1) != "" {
		t.Errorf("expected the former address b:0 only for the node with another host, actual %q", former)
	}
	later := table.NewSuccessor()
	later.Nodes[1].Host = "y"
	if former := (&Cluster{Nodes: []Node{a, b, c}, Layout: view}); !errors.Is(former.CheckOfferedTable(1, later), ErrFormerMachine) || moved.CheckOfferedTable(1, later) != nil {
		t.Error("expected ErrFormerMachine only for the machine whose saved table has its host")
	}
	for name, testCase := range map[string]struct {
		nodes        []Node
		expectedHost string
		isValid      bool
	}{
		"unchanged":              {[]Node{a, b, c}, "b", true},
		"new hosts":              {[]Node{a, withHost(b, "x"), withHost(c, "y")}, "x", true},
		"hosts of other nodes":   {[]Node{withHost(a, "b"), withHost(b, "c"), withHost(c, "d")}, "c", true},
		"new names":              {[]Node{a, newNode("x", 1), newNode("y", 1)}, "b", false},
		"new host, more disks":   {[]Node{a, withHost(newNode("b", 2), "x"), c}, "x", false},
		"former gateway":         {[]Node{a, newNode("b", 0)}, "b", false},
		"deleted entry":          {[]Node{a, c}, "b", false},
		"inserted entry":         {[]Node{a, newNode("x", 1), b, c}, "b", false},
		"gateway of an old file": {[]Node{a, newNode("gateway", 0)}, "b", false},
	} {
		cluster := &Cluster{Nodes: testCase.nodes, Layout: view}
		if len(cluster.GetNode(1).Disks) == 0 {
			t.Errorf("%s: node 1 has no disks", name)
		}
		if host, err := cluster.GetNode(1).Host, cluster.CheckMembership(1); host != testCase.expectedHost || (err == nil) != testCase.isValid {
			t.Errorf("%s: expected host=%s and isValid=%t, actual host=%s and error %v", name, testCase.expectedHost, testCase.isValid, host, err)
		}
	}
}

func TestAppendLeavesAValidFileWithItsOwnerAndLink(t *testing.T) {
	text := string(NewFile(4, 1, []NodeEntry{NewNodeEntry("store{1..4}", "/cache", []string{"/disk"})}).Format())
	header, _, _ := strings.Cut(text, "\n[[nodes]]")
	added := NewNodeEntry("store5", "/cache", []string{"/disk"})
	added.IsAdded = true
	owner := os.Geteuid()
	if owner == 0 {
		owner = 1
	}
	for content, expectedCount := range map[string]int{
		text: 5, strings.ReplaceAll(text, "[[nodes]]", "[[Nodes]]"): 4,
		`nodes = [{host = "store{1..4}", cache_dir = "/cache", disks = ["/disk"]}]` + "\n" + header: 4,
	} {
		path, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), ClusterFileName)
		if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chown(path, owner, -1), os.Symlink(path, link)); err != nil {
			t.Fatal(err)
		}
		appendErr := AppendNodeEntries(link, []NodeEntry{added})
		cluster, loadErr := Load(path)
		info, statErr := os.Stat(link)
		if err := errors.Join(loadErr, statErr); err != nil {
			t.Fatal(err)
		}
		if actualOwner := int(info.Sys().(*syscall.Stat_t).Uid); len(cluster.Nodes) != expectedCount || (appendErr == nil) != (expectedCount == 5) || actualOwner != owner {
			t.Errorf("expected %d nodes and owner %d, actual %d nodes, owner %d and error %v", expectedCount, owner, len(cluster.Nodes), actualOwner, appendErr)
		}
	}
}
