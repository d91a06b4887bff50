package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/system/atomicfile"
)

// This file joins the cluster file with the placement table, which describes the nodes that were added since.

// ErrFormerMachine marks the refusal of a machine whose drives show that it ran the node before its host changed.
var ErrFormerMachine = errors.New("the node has moved to another machine")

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
	if strings.EqualFold(member.Name, listed.Name) && len(listed.Disks) >= len(member.Drives) {
		return listed
	}
	return Node{Name: member.Name, Host: member.Host, Rack: member.Rack, S3Port: member.S3Port, RPCPort: member.RPCPort, Disks: member.Drives, IsAdded: true}
}

// GetFormerAddress returns the RPC address that the placement table has for an added node, if the cluster file has
// another host for it, and otherwise "". The node runs there if it is the file that is outdated.
func (c *Cluster) GetFormerAddress(index layout.NodeIndex) string {
	members := c.Layout.GetPlacement().Nodes
	if int(index) >= len(members) || members[index].Name == "" || members[index].Host == c.GetNode(index).Host {
		return ""
	}
	return (&Node{Host: members[index].Host}).GetAddress(members[index].RPCPort)
}

// CheckOfferedTable fails if table has another node at index, or shows that the node has moved from this machine since its own table.
func (c *Cluster) CheckOfferedTable(index layout.NodeIndex, table *layout.Table) error {
	if int(index) >= len(table.Nodes) || table.Nodes[index].Name == "" {
		return nil
	}
	listed, added, saved := c.Nodes[index], table.Nodes[index], c.Layout.GetPlacement().Nodes
	if !strings.EqualFold(added.Name, listed.Name) {
		return c.describeOtherName(index, added.Name, int(index))
	}
	if added.Host != listed.Host && int(index) < len(saved) && saved[index].Host == listed.Host {
		return fmt.Errorf("%w, %s; %s runs it again only while that is stopped, the other nodes have this cluster file, and its sets have a healthy quorum without it",
			ErrFormerMachine, added.Host, listed.Host)
	}
	return nil
}

func (c *Cluster) describeOtherName(index layout.NodeIndex, addedName string, addedIndex int) error {
	return fmt.Errorf("%s is node %d in the cluster file, but the cluster added %s as node %d: start from the newest cluster file, and keep the order of its entries and those of removed nodes; "+
		"a node's name is permanent, so if hosts have changed, set name in each entry to the one that it had, such as name = %[3]q for node %[4]d",
		c.Nodes[index].Name, index, addedName, addedIndex)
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
		isSameNode := strings.EqualFold(member.Name, listed.Name)
		switch {
		case member.Name == "":
		case isSameNode != (position == int(index)):
			return c.describeOtherName(index, member.Name, position)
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
