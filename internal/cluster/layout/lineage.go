package layout

import (
	"cmp"
	"slices"
)

// This file compares the lineages of placement tables (I17).

// Branch is the start of a lineage of tables: the formatting of a cluster, or a recovery of the set that decides them.
// Within one lineage, consensus gives each version one table.
type Branch struct {
	// Generation is the time of the start in Unix milliseconds, and exceeds that of the previous branch.
	Generation uint64 `json:"generation"`
	// ID is random. It is zero for the default incarnation, which clusters of the releases up to 0.2.0 have.
	ID           uint64 `json:"id"`
	FirstVersion uint64 `json:"first_version"`
	// NodeCount is the number of nodes that a recovery asked for their tables. The operator gave up the absent ones.
	NodeCount int `json:"node_count,omitempty"`
}

// ClusterRestart is a start of all nodes of the set that decides the tables. They may have been restored from a backup, which
// they cannot detect, so they decide a random ID. No table that was decided after the backup has that ID.
type ClusterRestart struct {
	// Number counts from 1.
	Number uint64 `json:"number"`
	ID     uint64 `json:"id"`
	// Version is that of the table, and is not incremented.
	Version uint64 `json:"version"`
}

// GroupRestart says that the ClusterRestart with Number was a start of only the group of Node.
type GroupRestart struct {
	Number uint64    `json:"number"`
	Node   NodeIndex `json:"node"`
}

// These bound the size of a Lineage.
const maxClusterRestartCount, maxEarlierClusterRestartCount = 64, 2000

// Lineage identifies a table.
type Lineage struct {
	Version uint64 `json:"version"`
	// Branches has the cluster's incarnation, followed by its recoveries. It is empty until a node knows the incarnation.
	Branches []Branch `json:"history,omitempty"`
	// ClusterRestarts has the last maxClusterRestartCount ones.
	ClusterRestarts []ClusterRestart `json:"cold_starts,omitempty"`
	// EarlierClusterRestarts has the low bits of the IDs before those, in the same order. Any that it lacks is assumed to be an ancestor.
	EarlierClusterRestarts []uint32 `json:"earlier_cold_starts,omitempty"`
	// IsTentative is set on the first table of a recovery's branch until all nodes have it. No disk is recovered before that.
	IsTentative bool `json:"tentative,omitempty"`
}

// GetBranch returns the last element of Branches, or the zero Branch.
func (l Lineage) GetBranch() Branch {
	if len(l.Branches) == 0 {
		return Branch{}
	}
	return l.Branches[len(l.Branches)-1]
}

// GetClusterRestart returns the last element of ClusterRestarts, or the zero ClusterRestart.
func (l Lineage) GetClusterRestart() ClusterRestart {
	if len(l.ClusterRestarts) == 0 {
		return ClusterRestart{}
	}
	return l.ClusterRestarts[len(l.ClusterRestarts)-1]
}

// AddClusterRestart makes l the successor that records a cluster restart. It does not modify the elements of its lists.
func (l *Lineage) AddClusterRestart(id uint64) {
	if len(l.ClusterRestarts) == maxClusterRestartCount {
		earlier := l.EarlierClusterRestarts[max(len(l.EarlierClusterRestarts)+1-maxEarlierClusterRestartCount, 0):]
		l.EarlierClusterRestarts = append(slices.Clip(earlier), uint32(l.ClusterRestarts[0].ID))
	}
	kept := l.ClusterRestarts[max(len(l.ClusterRestarts)+1-maxClusterRestartCount, 0):]
	l.ClusterRestarts = append(slices.Clip(kept), ClusterRestart{l.GetClusterRestart().Number + 1, id, l.Version})
	l.IsTentative = false
}

// AddGroupRestart is AddClusterRestart for a start of only the group of node.
func (t *Table) AddGroupRestart(id uint64, node NodeIndex) {
	t.AddClusterRestart(id)
	kept := t.GroupRestarts[max(len(t.GroupRestarts)+1-maxClusterRestartCount, 0):]
	t.GroupRestarts = append(slices.Clip(kept), GroupRestart{t.GetClusterRestart().Number, node})
}

// GetLineageID returns a value that changes with each branch and cluster restart, and so with each recovery and each restore from a backup.
func (l Lineage) GetLineageID() uint64 { return l.GetBranch().ID + l.GetClusterRestart().ID }

// GetSlot returns the table's index in the sequence of decisions.
func (l Lineage) GetSlot() uint64 { return l.Version + l.GetClusterRestart().Number }

// Equals reports whether both identify the same table.
func (l Lineage) Equals(other Lineage) bool {
	return l.Version == other.Version && l.IsTentative == other.IsTentative && l.GetClusterRestart() == other.GetClusterRestart() && slices.Equal(l.Branches, other.Branches)
}

// hasAncestralClusterRestarts reports whether other has the cluster restarts of l, and no further one before the version of l.
func (l Lineage) hasAncestralClusterRestarts(other Lineage) bool {
	last := l.GetClusterRestart()
	if last.Number > 0 && len(other.ClusterRestarts) > 0 && last.Number < other.ClusterRestarts[0].Number {
		if index := len(other.EarlierClusterRestarts) - int(other.ClusterRestarts[0].Number-last.Number); index >= 0 && other.EarlierClusterRestarts[index] != uint32(last.ID) {
			return false
		}
	}
	return last.Number <= other.GetClusterRestart().Number && !slices.ContainsFunc(other.ClusterRestarts, func(start ClusterRestart) bool {
		return start.Number == last.Number && start != last || start.Number > last.Number && start.Version < l.Version
	})
}

// Precedes reports whether a node with the table l may adopt the table other.
func (l Lineage) Precedes(other Lineage) bool { return l.isContinuedBy(other) || l.YieldsTo(other) }

// YieldsTo reports whether l is a tentative branch, and other continues the lineage that it would have ended.
func (l Lineage) YieldsTo(other Lineage) bool {
	if !l.IsTentative || len(l.Branches) < 2 || l.Equals(other) {
		return false
	}
	base := l
	base.Version, base.Branches, base.IsTentative = l.Version-1, l.Branches[:len(l.Branches)-1], false
	return base.isContinuedBy(other) && !l.isContinuedBy(other) && !other.isContinuedBy(l)
}

func (l Lineage) isContinuedBy(other Lineage) bool {
	index := 0
	for index < min(len(l.Branches), len(other.Branches)) && l.Branches[index] == other.Branches[index] {
		index++
	}
	own, others := l.Branches[index:], other.Branches[index:]
	switch {
	case len(others) == 0:
		return len(own) == 0 && (l.GetSlot() < other.GetSlot() || l.IsTentative && !other.IsTentative) && l.hasAncestralClusterRestarts(other)
	case len(own) == 0:
		return index == 0 || l.Version < others[0].FirstVersion && l.hasAncestralClusterRestarts(other)
	case l.Version == 0:
		// A recovery that found no table has drawn a new incarnation. It has the sets of version 0 until it decides a table.
		return others[0].FirstVersion == 1 && other.Version == uint64(len(others)) && l.isOlder(other)
	}
	// Concurrent recoveries branch from the same table. One that has decided nothing since still has that table's sets.
	first := own[0].FirstVersion
	return first > 0 && first == others[0].FirstVersion && l.Version < first+uint64(len(own)) && l.isOlder(other)
}

// ConflictsWith reports whether the tables differ and neither precedes the other.
func (l Lineage) ConflictsWith(other Lineage) bool {
	return !l.Equals(other) && !l.Precedes(other) && !other.Precedes(l)
}

func (l Lineage) isOlder(other Lineage) bool {
	own, others := l.GetBranch(), other.GetBranch()
	return cmp.Or(cmp.Compare(own.Generation, others.Generation), cmp.Compare(own.ID, others.ID)) < 0
}

// IsSupersededBy reports whether the nodes with t must stop because of the conflicting table other. hasQuorum says
// that the set that decides the tables of other works now.
//
// A forgotten node stops no cluster, whatever its clock was: other must work, unless it provably gave up the nodes of t.
func (t *Table) IsSupersededBy(other *Table, hasQuorum bool, parity int) bool {
	switch {
	case t.Branches[0] != other.Branches[0]:
		// Another incarnation wins if it has taken over the set that decides t.
		return hasQuorum && other.countOwnedDisks(&t.Sets[0]) > parity && (t.countOwnedDisks(&other.Sets[0]) <= parity || t.isOlder(other.Lineage))
	case slices.Equal(t.Branches, other.Branches):
		// One side was restored. It is a stray copy only if the other has removed its nodes, and otherwise it is the cluster.
		return hasQuorum && other.countRemovedDisks(&t.Sets[0]) > parity && (t.countRemovedDisks(&other.Sets[0]) <= parity || t.Version < other.Version)
	}
	// The later recovery wins, since its operator gave up the nodes of the other lineage. Without a recovery or a
	// cluster restart that other lacks, t is certainly the earlier one.
	isGivenUp := slices.Contains(other.Branches, t.GetBranch()) && (len(t.ClusterRestarts) == 0 || slices.Contains(other.ClusterRestarts, t.GetClusterRestart()))
	return isGivenUp || hasQuorum && t.isOlder(other.Lineage)
}

// countRemovedDisks counts the disks of another lineage's set whose nodes t has removed, or is removing.
func (t *Table) countRemovedDisks(set *Set) (count int) {
	for _, location := range set.Disks {
		if int(location.Node) < len(t.Nodes) && t.Nodes[location.Node].State != NodeActive {
			count++
		}
	}
	return count
}

// WasAbsentAtCreation reports whether t is version 0, and was decided without node. That holds for at most P disks of a set.
func (t *Table) WasAbsentAtCreation(node NodeIndex) bool {
	return t.Version == 0 && t.FormatIDs != nil && t.FormatIDs[node] == 0
}

// countOwnedDisks counts the disks of another incarnation's set whose nodes have ever stored data of this one, or were given up by it.
func (t *Table) countOwnedDisks(set *Set) (count int) {
	for _, location := range set.Disks {
		node := int(location.Node)
		isStorageNode := node < len(t.Nodes) && len(t.Nodes[node].Drives) > 0
		if isStorageNode && !t.WasAbsentAtCreation(location.Node) || node < t.Branches[0].NodeCount {
			count++
		}
	}
	return count
}
