package layout

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Racks has the name of each node's rack, by NodeIndex. The name is empty if it is unknown.
type Racks []string

// GetRack returns the rack of any node.
func (r Racks) GetRack(node NodeIndex) string {
	if int(node) >= len(r) {
		return ""
	}
	return r[node]
}

// Normalize returns a copy in which names that differ only in letter case have their first spelling, or nil if no node has a rack.
func (r Racks) Normalize() Racks {
	if !slices.ContainsFunc(r, func(name string) bool { return name != "" }) {
		return nil
	}
	normalized, spellings := make(Racks, len(r)), map[string]string{}
	for node, name := range r {
		key := strings.ToLower(name)
		spellings[key] = cmp.Or(spellings[key], name)
		normalized[node] = spellings[key]
	}
	return normalized
}

// RackExposure describes what the failure of racks does to a table's sets.
type RackExposure struct {
	// Tolerance is the number of racks that may fail, whichever they are.
	Tolerance int `json:"tolerance"`
	// DiskCount is the most disks of one set that depend on one rack. Set and Rack are such a pair.
	DiskCount int      `json:"disks"`
	Set       SetIndex `json:"set"`
	Rack      string   `json:"rack"`
}

// MeasureSets returns the exposure of sets, or nil unless each of their nodes has a rack.
func (r Racks) MeasureSets(sets []Set, parity int) *RackExposure {
	return r.MeasureTable(&Table{Sets: sets}, parity, nil)
}

// MeasureTable returns the exposure of the sets that serve, or nil unless each of their nodes has a rack. In a handoff,
// a disk depends on the racks of its source and its target. A disk that depends on two of the failed racks counts twice, so
// Tolerance is then a lower bound. failedDisks, which may be nil, has the disks that have failed already.
func (r Racks) MeasureTable(table *Table, parity int, failedDisks map[SetIndex]DiskMask) *RackExposure {
	parents := map[SetIndex]*Set{}
	for index := range table.Handoffs {
		for _, child := range table.Handoffs[index].Children {
			parents[child.ID] = &table.Handoffs[index].Parent
		}
	}
	exposure := &RackExposure{Tolerance: parity}
	for _, set := range table.Sets {
		counts := map[string]int{}
		for index, location := range set.Disks {
			if failedDisks[set.ID].Has(DiskIndex(index)) {
				continue
			}
			rack := r.GetRack(location.Node)
			counts[rack]++
			if parent := parents[set.ID]; parent != nil && r.GetRack(parent.Disks[index].Node) != rack {
				counts[r.GetRack(parent.Disks[index].Node)]++
			}
		}
		if counts[""] > 0 {
			return nil
		}
		racks := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
		failedCount := failedDisks[set.ID].Count()
		if failedCount > parity {
			exposure.Tolerance = 0
		}
		for rank, rack := range racks {
			if counts[rack] > exposure.DiskCount {
				exposure.DiskCount, exposure.Set, exposure.Rack = counts[rack], set.ID, rack
			}
			if failedCount += counts[rack]; failedCount > parity {
				exposure.Tolerance = min(exposure.Tolerance, rank)
			}
		}
	}
	return exposure
}
