package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/system/atomicfile"
)

// This file joins the cluster file with the placement table, which describes the nodes that were added since.

// ErrFormerName marks the refusal of a machine whose drives show that it ran the node before a rename.
var ErrFormerName = errors.New("the node has moved to another machine")

// NewInitialView returns a copy whose Layout has adopted no table.
func (c *Cluster) NewInitialView() *Cluster {
	return &Cluster{File: c.File, Nodes: c.Nodes, Layout: c.Layout.NewInitialView()}
}

// GetNode returns a node as the cluster file describes it, or else as the placement table does. Its Name is
// empty if neither does, which is the case for a gateway that only a later cluster file has.
func (c *Cluster) GetNode(index layout.NodeIndex) Node {
	var listed Node
	if int(index) < len(c.Nodes) {
		listed = c.Nodes[index]
	}
	members := c.Layout.GetPlacement().Nodes
	if int(index) >= len(members) || members[index].Name == "" {
		return listed
	}
	// An entry with fewer disks is outdated, like that of a gateway that has been added with drives since.
	member := members[index]
	if (c.isRenamed(index, member.Name) || strings.EqualFold(member.Name, listed.Name)) && len(listed.Disks) >= len(member.Drives) {
		return listed
	}
	return Node{Name: member.Name, Host: member.Host, Rack: member.Rack, S3Port: member.S3Port, RPCPort: member.RPCPort, Disks: member.Drives, IsAdded: true}
}

// isRenamed reports whether the entry at index is the node that was added as addedName, under a new name such as that of
// a changed host. If either name belongs to another node, the entries are out of order instead.
func (c *Cluster) isRenamed(index layout.NodeIndex, addedName string) bool {
	return int(index) < len(c.Nodes) && len(c.Nodes[index].Disks) > 0 &&
		!slices.ContainsFunc(c.Nodes, func(node Node) bool { return strings.EqualFold(node.Name, addedName) }) &&
		!slices.ContainsFunc(c.Layout.GetPlacement().Nodes, func(member layout.Member) bool { return strings.EqualFold(member.Name, c.Nodes[index].Name) })
}

// GetFormerAddress returns the RPC address with which a renamed node was added, and "" for any other node. The
// node still runs there if its entry is in fact that of another machine, which was appended to an outdated file.
func (c *Cluster) GetFormerAddress(index layout.NodeIndex) string {
	members := c.Layout.GetPlacement().Nodes
	if int(index) >= len(members) || members[index].Name == "" || !c.isRenamed(index, members[index].Name) {
		return ""
	}
	return (&Node{Host: members[index].Host}).GetAddress(members[index].RPCPort)
}

// CheckOfferedTable fails if table is the first from which the node learns that its index was added under another name.
// A node that was merely renamed has such a table on its drives.
func (c *Cluster) CheckOfferedTable(index layout.NodeIndex, table *layout.Table) error {
	getName := func(members []layout.Member) string {
		if int(index) >= len(members) {
			return ""
		}
		return members[index].Name
	}
	added, listed, saved := getName(table.Nodes), c.Nodes[index].Name, getName(c.Layout.GetPlacement().Nodes)
	if added == "" || strings.EqualFold(added, listed) || added == saved {
		return nil
	} else if strings.EqualFold(saved, listed) {
		return fmt.Errorf("%w, %s; %s takes its place again only while that is stopped, the other nodes have this cluster file, and its sets have a healthy quorum without it",
			ErrFormerName, added, listed)
	}
	return fmt.Errorf("%s is node %d in the cluster file, but the cluster added %s as node %d: start from the newest cluster file, and keep the entries of removed nodes; "+
		"if this machine replaces that node, set name = %q in its entry", listed, index, added, index, added)
}

// GetNodeName returns the name of GetNode.
func (c *Cluster) GetNodeName(index layout.NodeIndex) string { return c.GetNode(index).Name }

// ListNodes returns GetNode of every node, by index.
func (c *Cluster) ListNodes() []Node {
	nodes := make([]Node, max(len(c.Nodes), c.Layout.NodeCount()))
	for index := range nodes {
		nodes[index] = c.GetNode(layout.NodeIndex(index))
	}
	return nodes
}

// GetMember returns the node's description for the placement table.
func (n *Node) GetMember() layout.Member {
	return layout.Member{Name: n.Name, Host: n.Host, Rack: n.Rack, S3Port: n.S3Port, RPCPort: n.RPCPort, Drives: n.Disks}
}

// CheckMembership fails if the placement table has another node at index than the cluster file does.
func (c *Cluster) CheckMembership(index layout.NodeIndex) error {
	listed, members := c.Nodes[index], c.Layout.GetPlacement().Nodes
	for position, member := range members {
		isSameNode := strings.EqualFold(member.Name, listed.Name) || position == int(index) && c.isRenamed(index, member.Name)
		switch {
		case member.Name == "":
		case isSameNode != (position == int(index)):
			return fmt.Errorf("%s is node %d in the cluster file, but the cluster added %s as node %d: restore the order of the [[nodes]] entries, and keep those of removed nodes; "+
				"if the order is right and a machine has taken the host of an added node, give every node a name that no node has had",
				listed.Name, index, member.Name, position)
		case isSameNode && len(member.Drives) != len(listed.Disks):
			return fmt.Errorf("%s has %d disks in the cluster file, but was added with %d: restore its entry", listed.Name, len(listed.Disks), len(member.Drives))
		}
	}
	return nil
}

// Format returns the entry as a [[nodes]] table.
func (e *NodeEntry) Format() string {
	var text strings.Builder
	text.WriteString("\n[[nodes]]\n")
	for _, field := range e.getFields() {
		if value := field.formatTOML(); value != `""` && value != "false" {
			fmt.Fprintf(&text, "%s = %s\n", field.Key, value)
		}
	}
	return text.String()
}

// AppendNodeEntries adds entries at the end of the cluster file at path, and keeps the rest of its text. It
// changes nothing unless the result is valid.
func AppendNodeEntries(path string, entries []NodeEntry) error {
	file, _, err := LoadWithFile(path)
	if err != nil {
		return err
	}
	file.NodeEntries = append(file.NodeEntries, entries...)
	if _, err := file.Resolve(filepath.Dir(path)); err != nil {
		return err
	}
	content, err := readText(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		content = append(content, entry.Format()...)
	}
	parsed, err := parseDocument(path, content)
	if err == nil {
		_, err = decodeFile(parsed.root)
	}
	if err != nil {
		return fmt.Errorf("%s is unchanged, because a [[nodes]] table cannot be appended to it; write its nodes as [[nodes]] tables, or add the entries yourself: %w", path, err)
	}
	return atomicfile.Update(path, content)
}
