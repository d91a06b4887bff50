package placement

import (
	"shardwalk/internal/cluster/layout"
)

// localNode is this node as its cluster file describes it. Its methods compare that with a table.
type localNode struct {
	index layout.NodeIndex
	// host is Options.Host.
	host string
}

// isLateFormat reports whether saved stems from a formatting that took no part in creating the incarnation of table.
// Such a disk may stand in for one that had data, so it must not count as complete (I12). The disks of the nodes that
// missed the first start stay complete: at worst they are P restored disks, which a set tolerates.
func (n localNode) isLateFormat(saved, table *layout.Table) bool {
	node := n.index
	return awaitsIncarnation(saved) && len(table.Branches) > 0 && saved.FormatIDs[node] != table.FormatIDs[node] && !table.WasAbsentAtCreation(node)
}

// hasOtherHost reports whether table has this node on another host than the cluster file.
func (n localNode) hasOtherHost(table *layout.Table) bool {
	host := n.getOwnHost(table)
	return n.host != "" && host != "" && host != n.host
}

// getOwnHost returns "" unless table has this node as an added one.
func (n localNode) getOwnHost(table *layout.Table) string {
	if int(n.index) >= len(table.Nodes) {
		return ""
	}
	return table.Nodes[n.index].Host
}

// precedesHostChange reports whether saved has the host from the cluster file, and the later table another. A node that has
// adopted table while that drive was offline is a former machine. With table on the drive, it would look newly moved.
func (n localNode) precedesHostChange(saved, table *layout.Table) bool {
	return n.getOwnHost(saved) == n.host && n.hasOtherHost(table) && saved.Precedes(table.Lineage)
}

func (n localNode) setAddress(next *layout.Table, listed layout.Member) {
	member := &next.Nodes[n.index]
	member.Host, member.S3Port, member.RPCPort = listed.Host, listed.S3Port, listed.RPCPort
}
