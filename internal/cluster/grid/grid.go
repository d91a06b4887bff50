// Package grid selects the nodes that take a role in a request. The choice affects only speed.
//
// A wide cluster is a grid (I21). A row is a group, and a column has the nodes with the same index in their groups.
// A request that gateways have in common goes to an intermediary in the gateway's row, and from there to an owner in
// the intermediary's column. A failed intermediary is replaced by the next in its row, which uses its own column, so
// the loss of a rack that holds whole columns needs no new connection (journal/decisions/listing/grid.md).
package grid

import (
	"fmt"
	"slices"

	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// A gateway tries intermediaryCount nodes of its row and then itself, and each of those ownerCount nodes of its column.
const intermediaryCount, ownerCount = 2, 3

// Router is the view of the grid from the node Self. It has no state of its own.
type Router struct {
	Layout    *layout.Layout
	Transport rpc.Transport
	Self      layout.NodeIndex
}

// GetRow returns the node's group, or a fixed one if it has no disk.
func (r Router) GetRow(placement *layout.Placement) *layout.Group {
	if group := placement.FindGroup(r.Self); group != nil {
		return group
	}
	return &placement.Groups()[int(r.Self)%len(placement.Groups())]
}

// GetColumn returns the node's column, or a fixed one if it has no disk.
func (r Router) GetColumn(placement *layout.Placement) int {
	index := int(r.Self)
	if group := placement.FindGroup(r.Self); group != nil {
		index, _ = slices.BinarySearch(group.Nodes, r.Self)
	}
	return index % placement.ColumnCount()
}

func hashToColumn(placement *layout.Placement, roleHash uint64) int {
	return int(roleHash % uint64(placement.ColumnCount()))
}

// GetCell returns the node of group in column. A node of a small group is in several columns.
func GetCell(group *layout.Group, column int) layout.NodeIndex {
	return group.Nodes[column%len(group.Nodes)]
}

// getServingColumn returns the column in which the node passes on a request: that of roleHash if the node is in it.
func (r Router) getServingColumn(placement *layout.Placement, roleHash uint64) int {
	if column := hashToColumn(placement, roleHash); GetCell(r.GetRow(placement), column) == r.Self {
		return column
	}
	return r.GetColumn(placement)
}

func listColumn(placement *layout.Placement, column int) []layout.NodeIndex {
	groups := placement.Groups()
	nodes := make([]layout.NodeIndex, len(groups))
	for index := range groups {
		nodes[index] = GetCell(&groups[index], column)
	}
	return nodes
}

// ListPeers returns the other nodes of the node's row and column, starting after the node itself.
func (r Router) ListPeers(placement *layout.Placement) []layout.NodeIndex {
	peers := append(listColumn(placement, r.GetColumn(placement)), r.GetRow(placement).Nodes...)
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(node layout.NodeIndex) bool { return node == r.Self })
	next, _ := slices.BinarySearch(peers, r.Self)
	return slices.Concat(peers[next:], peers[:next])
}

// SelectInGroup returns the result of hedge.OrderCandidates for P+1 consecutive nodes of group from column on, or all if it has fewer.
func (r Router) SelectInGroup(group *layout.Group, column int) []layout.NodeIndex {
	listCells := func(count int) []layout.NodeIndex {
		nodes := make([]layout.NodeIndex, min(count, len(group.Nodes)))
		for rank := range nodes {
			nodes[rank] = GetCell(group, column+rank)
		}
		return nodes
	}
	return hedge.OrderCandidates(r.Transport, listCells(r.Layout.Parity()+1), func() []layout.NodeIndex { return listCells(len(group.Nodes)) })
}

// SelectIntermediaries returns the nodes through which the node sends a request with roleHash, or nil unless the cluster
// is wide. They include the node itself, and no suspect one.
func (r Router) SelectIntermediaries(roleHash uint64) []layout.NodeIndex {
	placement := r.Layout.GetPlacement()
	if !placement.IsWide() {
		return nil
	}
	row, first := r.GetRow(placement), hashToColumn(placement, roleHash)
	nodes := make([]layout.NodeIndex, 0, intermediaryCount+1)
	for offset := 0; offset < len(row.Nodes) && len(nodes) < intermediaryCount; offset++ {
		if node := GetCell(row, first+offset); !r.Transport.IsSuspect(node) {
			nodes = append(nodes, node)
		}
	}
	if !slices.Contains(nodes, r.Self) {
		nodes = append(nodes, r.Self)
	}
	return nodes
}

// SelectOwners returns the nodes that the node asks to execute a request with roleHash, suspect nodes last.
// In a wide cluster the node is an intermediary, and they are in its column. Otherwise they include the node itself.
func (r Router) SelectOwners(roleHash uint64) []layout.NodeIndex {
	placement := r.Layout.GetPlacement()
	if !placement.IsWide() {
		nodes := hedge.SelectNodes(r.Transport, placement.StorageNodes(), roleHash, r.Layout.Parity()+2)
		if slices.Contains(nodes, r.Self) {
			return nodes
		}
		// They are from all groups, so all may turn out to be down only during the call.
		return hedge.MoveSuspectsLast(r.Transport, append(nodes, r.Self))
	}
	return hedge.SelectNodes(r.Transport, listColumn(placement, r.getServingColumn(placement, roleHash)), roleHash, ownerCount)
}

// CheckColumn fails if most of the node's column is suspect. An intermediary calls it first, so that its gateways
// turn to the next one at once instead of after their hedge delays.
func (r Router) CheckColumn() error {
	placement := r.Layout.GetPlacement()
	nodes := listColumn(placement, r.GetColumn(placement))
	if nodeCount := len(nodes); 2*len(slices.DeleteFunc(nodes, r.Transport.IsSuspect)) < nodeCount {
		return fmt.Errorf("%w: node %d suspects most of the %d nodes of its column", rpc.ErrUnreachable, r.Self, nodeCount)
	}
	return nil
}

// ListUsualOwners returns the owner of roleHash for most gateways, followed by nodes that replace it.
func (r Router) ListUsualOwners(roleHash uint64) []layout.NodeIndex {
	placement := r.Layout.GetPlacement()
	if !placement.IsWide() {
		return r.SelectOwners(roleHash)
	}
	var owners []layout.NodeIndex
	for offset := range min(intermediaryCount, placement.ColumnCount()) {
		column := (hashToColumn(placement, roleHash) + offset) % placement.ColumnCount()
		owners = append(owners, hedge.SelectNodes(r.Transport, listColumn(placement, column), roleHash, ownerCount)[0])
	}
	return hedge.MoveSuspectsLast(r.Transport, owners)
}
