package hedge

import (
	"math"
	"slices"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
)

const (
	// maxDirectNodes is the cluster size up to which one node can answer the same request of all others.
	maxDirectNodes = 144
	neighborCount  = 2
)

// SelectIntermediaries returns the nodes through which self sends a request that many nodes have in common,
// or nil if the cluster is small enough to send it directly. The nodes form about √n ranges of √n consecutive
// indexes, and each range has one intermediary for roleHash, so no node answers more than about √n others.
// The result ends with self, which needs no other node.
func SelectIntermediaries(transport rpc.Transport, cluster *layout.Layout, self layout.NodeIndex, roleHash uint64) []layout.NodeIndex {
	if !cluster.IsWide() && cluster.NodeCount() <= maxDirectNodes {
		return nil
	}
	rangeSize := int(math.Ceil(math.Sqrt(float64(cluster.NodeCount()))))
	first := int(self) / rangeSize * rangeSize
	neighbors := make([]layout.NodeIndex, 0, rangeSize)
	for index := first; index < min(first+rangeSize, cluster.NodeCount()); index++ {
		neighbors = append(neighbors, layout.NodeIndex(index))
	}
	selected := append(slices.DeleteFunc(layout.RankNodes(neighbors, roleHash, neighborCount), transport.IsSuspect), self)
	return selected[:slices.Index(selected, self)+1]
}
