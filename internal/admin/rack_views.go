package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/config"
)

// Racks are in the cluster file, of which nodes may have different versions. A file that lacks a node or all racks is
// merely older, so the others complete it. Two files that put a node in different racks conflict.

// racksMethod is describeRacks.
var racksMethod = rpc.Method[rpc.JSONMessage[uint64], rpc.JSONMessage[layout.Racks]]{ID: 118, Timeout: 2 * time.Second}

// rackView is the racks according to one cluster file.
type rackView struct {
	source string
	racks  layout.Racks
}

func computeRackDigest(cluster *config.Cluster) uint64 {
	return xxh3.HashString(strings.Join(cluster.ListRacks(), ","))
}

// describeRacks returns the racks that this node knows, or nil if the caller knows the same.
func (h *Handler) describeRacks(callerDigest uint64) layout.Racks {
	if computeRackDigest(h.options.Cluster) == callerDigest {
		return nil
	}
	return h.options.Cluster.ListRacks()
}

func (h *Handler) serveRacks(_ context.Context, request *rpc.JSONMessage[uint64]) (*rpc.JSONMessage[layout.Racks], error) {
	return &rpc.JSONMessage[layout.Racks]{Value: h.describeRacks(request.Value)}, nil
}

// listRackViews returns the views of nodeRacks, which has the answering node's racks and each other node's result of describeRacks.
func listRackViews(cluster *config.Cluster, nodeRacks []layout.Racks) (views []rackView) {
	for index, racks := range nodeRacks {
		if racks != nil {
			views = append(views, rackView{"the cluster file of " + cluster.GetNodeName(layout.NodeIndex(index)), racks})
		}
	}
	return views
}

// mergeRackViews returns nil without racks. It fails unless views give exactly one rack to each node of table that may hold
// disks, and to each of addedNodes.
func mergeRackViews(cluster *config.Cluster, table *layout.Table, views []rackView, addedNodes []layout.NodeIndex) (layout.Racks, error) {
	if len(views) == 0 {
		return nil, nil
	}
	const advice = "give every node the newest cluster file, and restart those whose file had other racks"
	merged := make(layout.Racks, max(len(table.Nodes), len(cluster.Nodes)))
	for index := range merged {
		node, source := layout.NodeIndex(index), ""
		if holdsDisks := index < len(table.Nodes) && len(table.Nodes[index].Drives) > 0 && table.Nodes[index].State != layout.NodeRemoved; !holdsDisks && !slices.Contains(addedNodes, node) {
			continue
		}
		for _, view := range views {
			if rack := view.racks.GetRack(node); merged[index] == "" {
				merged[index], source = rack, view.source
			} else if rack != "" && !strings.EqualFold(rack, merged[index]) {
				return nil, fmt.Errorf("%s is in rack %s according to %s, but in rack %s according to %s: %s", cluster.GetNodeName(node), merged[index], source, rack, view.source, advice)
			}
		}
		if merged[index] == "" {
			return nil, fmt.Errorf("%s has no rack, but other nodes have one: %s", cluster.GetNodeName(node), advice)
		}
	}
	return merged.Normalize(), nil
}

// gatherRacks merges the racks of the nodes that answer with commandRacks, which are those of the operator's cluster file.
func (h *Handler) gatherRacks(ctx context.Context, commandRacks layout.Racks, addedNodes []layout.NodeIndex) (layout.Racks, error) {
	cluster := h.options.Cluster
	replies, _ := callAllNodes(ctx, h, racksMethod, computeRackDigest(cluster)) // A node that is down must not block its removal.
	replies[h.options.Self] = cluster.ListRacks()
	views := listRackViews(cluster, replies)
	if commandRacks != nil {
		views = append(views, rackView{"this command's cluster file", commandRacks})
	}
	return mergeRackViews(cluster, cluster.Layout.GetPlacement().Table, views, addedNodes)
}
