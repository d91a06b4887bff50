package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
)

// RackStatus says how many racks may fail.
type RackStatus struct {
	// FaultTolerance is how many racks may fail besides the disks that are not healthy, and LayoutTolerance how many
	// may once all are. Both are absent while cluster files conflict.
	FaultTolerance  *int `json:"fault_tolerance,omitempty"`
	LayoutTolerance *int `json:"layout_tolerance,omitempty"`
	// Detail is for people. It explains a FaultTolerance that is absent or low.
	Detail string `json:"detail,omitempty"`
	// Nodes has the names of each rack's nodes. While cluster files conflict, a node is in several racks.
	Nodes map[string][]string `json:"nodes"`
}

// addRacks sets Racks and the racks of Nodes, if a report has any. Sets must be those of table.
func (s *Status) addRacks(cluster *config.Cluster, table *layout.Table, reports []nodeReport) {
	var reportedRacks []layout.Racks
	for _, report := range reports {
		reportedRacks = append(reportedRacks, report.Racks)
	}
	views := listRackViews(cluster, reportedRacks)
	if len(views) == 0 {
		return
	}
	s.Racks = &RackStatus{Nodes: map[string][]string{}}
	nodeRacks := map[string]string{}
	for index, node := range cluster.ListNodes() {
		for _, view := range views {
			if rack := view.racks.GetRack(layout.NodeIndex(index)); rack != "" && node.Name != "" {
				nodeRacks[node.Name] = rack
				s.Racks.addNode(rack, node.Name)
			}
		}
	}
	for index := range s.Nodes {
		s.Nodes[index].Rack = nodeRacks[s.Nodes[index].Name]
	}
	racks, err := mergeRackViews(cluster, table, views, nil)
	if err != nil {
		s.Racks.Detail = err.Error()
		return
	}
	failedDisks := map[layout.SetIndex]layout.DiskMask{}
	for _, set := range s.Sets {
		for _, disk := range set.Disks {
			if !disk.countsForTolerance() {
				failedDisks[set.Index] = failedDisks[set.Index].With(disk.Index)
			}
		}
	}
	present, complete := racks.MeasureTable(table, s.Parity, failedDisks), racks.MeasureTable(table, s.Parity, nil)
	s.Racks.FaultTolerance, s.Racks.LayoutTolerance = &present.Tolerance, &complete.Tolerance
	switch {
	case complete.Tolerance == 0:
		advice := `run "shardwalk cluster balance"`
		if len(table.Moves)+len(table.Handoffs) > 0 {
			advice = "if that outlasts the move, " + advice
		}
		s.Racks.Detail = fmt.Sprintf("rack %s holds %d disks of set %d, which may lose only %d; %s", complete.Rack, complete.DiskCount, complete.Set, s.Parity, advice)
	case present.Tolerance < complete.Tolerance:
		s.Racks.Detail = fmt.Sprintf("%d once all disks are healthy", complete.Tolerance)
	}
}

// expandRackNames replaces each rack among names by its nodes. A name that a node and a rack share stands for both.
func (s *Status) expandRackNames(names []string) (nodeNames []string) {
	for _, name := range names {
		if s.hasNode(name) {
			nodeNames = append(nodeNames, name)
		}
		if s.Racks == nil {
			continue
		}
		for rack, members := range s.Racks.Nodes {
			if strings.EqualFold(rack, name) {
				nodeNames = append(nodeNames, members...)
			}
		}
	}
	return nodeNames
}

// AddCommandRacks adds the racks of cluster, the file of a command, that the running nodes do not know, and says so in Detail.
func (s *Status) AddCommandRacks(cluster *config.Cluster) {
	for _, node := range s.Nodes {
		index, err := cluster.FindNode(node.Name)
		if err != nil || len(cluster.Nodes[index].Disks) == 0 || cluster.Nodes[index].Rack == "" || strings.EqualFold(cluster.Nodes[index].Rack, node.Rack) {
			continue
		}
		rack := cluster.Nodes[index].Rack
		if s.Racks == nil || s.Racks.FaultTolerance != nil {
			s.Racks = &RackStatus{Nodes: cmp.Or(s.Racks, new(RackStatus)).Nodes, Detail: fmt.Sprintf("this command's cluster file puts %s in rack %s, but that of the running nodes does not: "+
				"give every node the newest cluster file, and restart it", node.Name, rack)}
		}
		s.Racks.addNode(rack, node.Name)
	}
}

func (r *RackStatus) addNode(rack, nodeName string) {
	if r.Nodes == nil {
		r.Nodes = map[string][]string{}
	}
	if !slices.Contains(r.Nodes[rack], nodeName) {
		r.Nodes[rack] = append(r.Nodes[rack], nodeName)
	}
}

// checkRackIsComplete fails if name is a rack, and a node that holds disks is in none.
func (s *Status) checkRackIsComplete(name string) error {
	if s.Racks == nil || !containsName(slices.Collect(maps.Keys(s.Racks.Nodes)), name) {
		return nil
	}
	nodesWithRack := slices.Concat(slices.Collect(maps.Values(s.Racks.Nodes))...)
	for _, set := range s.Sets {
		for _, disk := range set.Disks {
			if !slices.Contains(nodesWithRack, disk.Node) {
				return fmt.Errorf("%s has no rack, so it may be in %s: give it one in the cluster file, or name the nodes instead", disk.Node, name)
			}
		}
	}
	return nil
}
