package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"shardwalk/internal/cluster/grid"
	"shardwalk/internal/cluster/hedge"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

// peerSelector chooses the nodes with which this one exchanges tables, and sends them its announcements.
type peerSelector struct {
	layout    *layout.Layout
	transport rpc.Transport
	node      layout.NodeIndex
}

// countKnownNodes includes the nodes of the cluster file that the table does not have yet.
func (p *peerSelector) countKnownNodes() int {
	return max(p.layout.NodeCount(), len(p.layout.GetInitialPlacement().Nodes))
}

func (p *peerSelector) getRouter() grid.Router {
	return grid.Router{Layout: p.layout, Transport: p.transport, Self: p.node}
}

// selectUsualPeer returns one other node of the set that holds the tables, or none if it has no other. In a wide
// cluster that is the node in this one's column, unless it is suspect.
func (p *peerSelector) selectUsualPeer(placement *layout.Placement) []layout.NodeIndex {
	peers := slices.DeleteFunc(placement.ListTableNodes(), func(node layout.NodeIndex) bool { return node == p.node })
	if placement.IsWide() && len(peers) > 0 {
		peers = p.getRouter().SelectInGroup(&layout.Group{Nodes: peers}, p.getRouter().GetColumn(placement))
	} else {
		peers = hedge.SelectNodes(p.transport, peers, uint64(p.node), p.layout.Parity()+1)
	}
	return peers[:min(len(peers), 1)]
}

// selectRandomPeers returns the further peers of one exchange. distantPeerTime is when a wide cluster's last included a
// node outside the row and column.
func (p *peerSelector) selectRandomPeers(placement *layout.Placement, hasUsualPeerFailed bool, distantPeerTime *time.Time) (peers []layout.NodeIndex) {
	count, interval := 1, distantPeerInterval
	if hasUsualPeerFailed {
		count, interval = randomPeerCount, urgentDistantPeerInterval
	}
	if placement.IsWide() {
		for gridPeers := p.getRouter().ListPeers(placement); hasUsualPeerFailed && len(gridPeers) > 0 && len(peers) < count; {
			peers = append(peers, gridPeers[rand.IntN(len(gridPeers))])
		}
		if time.Since(*distantPeerTime) < interval {
			return peers
		}
		count, *distantPeerTime = 1, time.Now()
	}
	for range count {
		peers = append(peers, layout.NodeIndex(rand.IntN(p.countKnownNodes())))
	}
	return peers
}

// listFormerNodes returns the removed nodes, and those that held the tables in version 0 and no longer do.
func (p *peerSelector) listFormerNodes(placement *layout.Placement) (nodes []layout.NodeIndex) {
	initial, current := p.layout.GetInitialPlacement().ListTableNodes(), placement.ListTableNodes()
	for index, member := range placement.Nodes {
		if node := layout.NodeIndex(index); member.State == layout.NodeRemoved || slices.Contains(initial, node) && !slices.Contains(current, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (p *peerSelector) newAnnouncement(table *layout.Table, encoded []byte) *offerMessage {
	return &offerMessage{Value: tableOffer{Lineage: table.Lineage, Node: p.node, Table: encoded, IsAnnouncement: true}}
}

func (p *peerSelector) announceOffer(offer *offerMessage) {
	for node := range layout.NodeIndex(p.countKnownNodes()) {
		if node != p.node {
			exchangeMethod.Start(p.transport, node, offer, func(*offerMessage, error) {})
		}
	}
}

// announceAtStart spreads a table during the start of a cluster. In a wide cluster it tells only nodes of the set that
// holds the tables, which all others keep asking, so that a restart opens no connection outside the grid (I21).
func (p *peerSelector) announceAtStart(offer *offerMessage) {
	placement := p.layout.GetPlacement()
	if !placement.IsWide() {
		p.announceOffer(offer)
		return
	}
	peers := placement.ListTableNodes()
	if !slices.Contains(peers, p.node) {
		peers = p.selectUsualPeer(placement)
	}
	for _, peer := range peers {
		if peer != p.node {
			exchangeMethod.Start(p.transport, peer, offer, func(*offerMessage, error) {})
		}
	}
}
