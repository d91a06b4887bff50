package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/store/heal"
)

// This file decides whether the surveyed disks are one backup of the whole cluster.

const (
	// repeatAdvice is only for a cluster whose disks show a restore in progress.
	repeatAdvice  = "stop all nodes, restore the same backup into the emptied disk directories of every node, and start them again, which discards every write since that backup"
	recoverAdvice = `"shardwalk recover --set N" shows what a set would keep as it is`
)

// restorePlan is an accepted survey.
type restorePlan struct {
	report RestoreReport
	// surveys is indexed by node, and has nil for an absent one.
	surveys      []*nodeSurvey
	encodedTable []byte
	// isComplete is set if every node that is not removed has answered, with all its disks online.
	isComplete bool
	// needsRestoreID is set if the set with the tables and the access keys is restored, and needsBranch if it has no quorum until then.
	needsRestoreID, needsBranch bool
	// isLeftToHealing has the boots of the older copies whose sets have enough current disks.
	isLeftToHealing map[uint64]bool
	// recoveries has the recovery version of the restore for the boot of each disk that takes part in it.
	recoveries map[uint64]uint64
	// medianTime orders the recovery versions and the branch of the restore after those that only an absent node knows.
	medianTime time.Time
}

// surveyedSet classifies the disks of a set.
type surveyedSet struct {
	*layout.Set
	// online are all disks with a CopyStatus.
	online []*diskSurvey
	// usable are complete, and not known to have been replaced. older are those of them that their nodes know as older copies.
	usable, older []*diskSurvey
	missing       []MissingDisk
	// isWaiting is set if the set has no quorum because of its older copies.
	isWaiting bool
	// isSuspected is set if its disks may be copies that no creation stamp reveals.
	isSuspected bool
	// copiedTable describes the newest table that its copies had, and is nil without one.
	copiedTable *copiedTable
}

func newRefusal(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", heal.ErrRefused, fmt.Sprintf(format, arguments...))
}

func (o *RestoreOptions) joinNames(nodes []layout.NodeIndex) string {
	var names []string
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		names = append(names, o.GetName(node))
	}
	return strings.Join(names, ", ")
}

// selectTableNode returns a node whose table all nodes with data have or may adopt. The table of any other node may be the original's.
func selectTableNode(surveys []*nodeSurvey, parity, quorum int, options *RestoreOptions) (selected layout.NodeIndex, _ error) {
	var strays []layout.NodeIndex
	var candidates []layout.Lineage
	for node, candidate := range surveys {
		if candidate == nil || !candidate.HasData || slices.ContainsFunc(candidates, candidate.Equals) {
			continue
		}
		var others []layout.NodeIndex
		for other, survey := range surveys {
			if survey != nil && survey.HasData && !survey.Equals(candidate.Lineage) && !survey.Precedes(candidate.Lineage) {
				others = append(others, layout.NodeIndex(other))
			}
		}
		if candidates = append(candidates, candidate.Lineage); len(candidates) == 1 || len(others) < len(strays) {
			selected, strays = layout.NodeIndex(node), others
		}
	}
	if len(candidates) == 0 {
		return 0, newRefusal(`no node that answers has a disk with data, and "shardwalk status" has the state of each%s`, describeFirstError(surveys))
	} else if len(strays) > 0 {
		return 0, newRefusal("the disks of %s belong to another placement history than those of %s; %s",
			options.joinNames(strays), options.GetName(selected), adviseOnStrays(surveys, strays, parity, quorum, options))
	}
	return selected, nil
}

// adviseOnStrays returns the remedy for nodes whose lineage differs from that of the others. Either side may have
// acknowledged writes, so it advises to empty one only if the other serves all its sets.
func adviseOnStrays(surveys []*nodeSurvey, strays []layout.NodeIndex, parity, quorum int, options *RestoreOptions) string {
	var others []layout.NodeIndex
	copyCounts := map[layout.SetIndex]int{}
	for node, survey := range surveys {
		if survey == nil || !survey.HasData {
			continue
		} else if !slices.Contains(strays, layout.NodeIndex(node)) {
			others = append(others, layout.NodeIndex(node))
		}
		for _, surveyed := range survey.Disks {
			if surveyed.mayBeRestored() {
				if copyCounts[surveyed.ID.Set]++; copyCounts[surveyed.ID.Set] > parity {
					return repeatAdvice
				}
			}
		}
	}
	switch {
	case isServedBy(surveys, strays, others, quorum):
	case isServedBy(surveys, others, strays, quorum):
		strays = others
	default:
		return "either side may have writes that the other lacks, so empty no disk yet: start the nodes that are down, and run this command again; " +
			"if this message remains, find out which side to keep, stop the other, and move the content of its disk directories elsewhere"
	}
	return fmt.Sprintf("the cluster is in service without %s, so do not restore it again: stop only those nodes, move the content of their disk directories elsewhere, "+
		"start them, and run this command again", options.joinNames(strays))
}

// isServedBy reports whether nodes have disks, and servingNodes have a quorum of voting disks in the set of each.
// One voting disk proves nothing: it still votes after it has lost its quorum.
func isServedBy(surveys []*nodeSurvey, nodes, servingNodes []layout.NodeIndex, quorum int) bool {
	votingCounts := map[layout.SetIndex]int{}
	for _, node := range servingNodes {
		for _, surveyed := range surveys[node].Disks {
			if surveyed.CopyStatus != nil && surveyed.State.IsVoting {
				votingCounts[surveyed.ID.Set]++
			}
		}
	}
	var disks []*diskSurvey
	for _, node := range nodes {
		disks = append(disks, surveys[node].Disks...)
	}
	return len(disks) > 0 && !slices.ContainsFunc(disks, func(surveyed *diskSurvey) bool { return votingCounts[surveyed.ID.Set] < quorum })
}

// mayBeRestored reports whether the disk, or its drive, may have come from a backup and has not served since.
func (d *diskSurvey) mayBeRestored() bool {
	return d.CopiedTable != nil || d.CopyStatus != nil && (d.IsCopy || d.IsRolledBack || d.MayBeCopy && !d.State.IsVoting)
}

func describeFirstError(surveys []*nodeSurvey) string {
	for _, survey := range surveys {
		if survey != nil && len(survey.Disks) > 0 && survey.Disks[0].Error != "" {
			return "; the first: " + survey.Disks[0].Error
		}
	}
	return ""
}

// describeOriginalTables continues recoverAdvice. Copies ignore the later table of a node without data, and only a
// restore replaces it, so a recovery could not reach both kinds of nodes.
func describeOriginalTables(table *layout.Table, surveys []*nodeSurvey, options *RestoreOptions) string {
	var nodes []layout.NodeIndex
	hasOriginalTable := false
	for node, survey := range surveys {
		if survey != nil && !survey.HasData {
			nodes = append(nodes, layout.NodeIndex(node))
			hasOriginalTable = hasOriginalTable || !survey.Equals(table.Lineage) && !survey.Precedes(table.Lineage)
		}
	}
	if !hasOriginalTable {
		return ""
	}
	return fmt.Sprintf("; before a recovery, remove the later placement table from the nodes without data [%s]: stop them all, "+
		"move the content of their online disk directories elsewhere, delete the files placement-* of their state directories, and start them", options.joinNames(nodes))
}

// computeMedianTime returns the upper median of the clocks in surveys, so that one wrong clock does not decide it (I13).
// At least one survey must not be nil.
func computeMedianTime(surveys []*nodeSurvey) time.Time {
	var readings []int64
	for _, survey := range surveys {
		if survey != nil {
			readings = append(readings, survey.UnixMicros)
		}
	}
	slices.Sort(readings)
	return time.UnixMicro(readings[len(readings)/2])
}

// planRestore takes the table of selectTableNode.
func planRestore(table *layout.Table, surveys []*nodeSurvey, parity int, options *RestoreOptions) (*restorePlan, error) {
	plan := &restorePlan{surveys: surveys, isComplete: true, isLeftToHealing: map[uint64]bool{}, recoveries: map[uint64]uint64{}, medianTime: computeMedianTime(surveys)}
	for node, survey := range surveys {
		if survey == nil {
			plan.report.AbsentNodes = append(plan.report.AbsentNodes, options.GetName(layout.NodeIndex(node)))
			plan.isComplete = plan.isComplete && node < len(table.Nodes) && table.Nodes[node].State == layout.NodeRemoved
		}
	}
	sets := make([]*surveyedSet, len(table.Sets))
	for index := range table.Sets {
		sets[index] = classifyDisks(&table.Sets[index], surveys, parity, options)
	}
	waiting := slices.DeleteFunc(slices.Clone(sets), func(set *surveyedSet) bool { return !set.isWaiting })
	newest, err := findCopiedTable(table, waiting, surveys, options)
	if err != nil {
		return nil, err
	}
	hasBackup := options.AssumeCopies || slices.ContainsFunc(surveys, func(survey *nodeSurvey) bool {
		return survey != nil && (survey.CopiedTable != nil || slices.ContainsFunc(survey.Disks, (*diskSurvey).mayBeRestored))
	})
	var current []*surveyedSet
	for _, set := range sets {
		if err := cmp.Or(set.checkMissingCount(parity, hasBackup), set.checkSameStop(options)); err != nil {
			return nil, err
		}
		plan.isComplete = plan.isComplete && !slices.ContainsFunc(set.missing, func(missing MissingDisk) bool { return !missing.IsOnline })
		// A backup with creation stamps has them on all sets.
		if set.isWaiting || options.AssumeCopies || set.isSuspected && (newest == nil || newest.IsRestoring) {
			plan.report.Sets = append(plan.report.Sets, RestoredSet{set.ID, set.Range, set.missing})
			set.assignRecovery(plan.recoveries, plan.medianTime)
		} else {
			current = append(current, set)
		}
		for _, older := range set.older {
			plan.isLeftToHealing[older.Head.BootID] = !set.isWaiting
		}
	}
	for node, survey := range surveys {
		if len(plan.report.Sets) == 0 && survey != nil && survey.RestoreID != table.RestoreID {
			plan.report.JoiningNodes = append(plan.report.JoiningNodes, options.GetName(layout.NodeIndex(node)))
		}
	}
	slices.SortFunc(plan.report.Sets, func(a, b RestoredSet) int { return cmp.Compare(a.Set, b.Set) })
	plan.needsRestoreID, plan.needsBranch = !slices.Contains(current, sets[0]), sets[0].isWaiting
	plan.report.DisablesAccessKeys = plan.needsRestoreID && !options.KeepAccessKeys
	if len(current) > 0 && len(waiting) > 0 {
		var nodes []layout.NodeIndex
		for _, set := range current {
			nodes = append(nodes, set.listNodes(set.usable)...)
		}
		cause := fmt.Sprintf("set %d was copied at an earlier stop, and set %d was not restored and has a later state", waiting[0].ID, current[0].ID)
		advice := fmt.Sprintf("restore the same backup on %s too, which discards that state; otherwise %s", options.joinNames(nodes), recoverAdvice)
		if plan.isPartial(table, waiting, newest) {
			return nil, newRefusal("%s; %s", cause, advice)
		}
		// The set that decides the tables has recorded one start after a move. The waiting sets may have run in any further one.
		if newest != nil && !newest.IsRestoring && countMissedRestarts(table, waiting, newest) > 1 && !options.AssumeOneStop {
			return nil, newRefusal("%s, unless set %d has been down ever since; if its disks were only moved, and have not run since the copy, "+
				"add --keep-access-keys --assume-one-stop; if they are from a backup, %s", cause, waiting[0].ID, advice)
		}
	}
	// No other set records the progress of a set, so only the operator can tell its move from its restore on new machines.
	if !plan.needsRestoreID && newest != nil && !newest.IsRestoring && !options.KeepAccessKeys {
		return nil, newRefusal("set %d consists of copies, and set %d was not restored and may have a later state; "+
			"if the disks were only moved, and have not run since the copy, add --keep-access-keys; otherwise %s", waiting[0].ID, sets[0].ID, repeatAdvice)
	}
	return plan, nil
}

// isPartial reports whether the waiting sets have an earlier state than when they last ran. Otherwise their disks may have been moved.
func (p *restorePlan) isPartial(table *layout.Table, waiting []*surveyedSet, newest *copiedTable) bool {
	// An interrupted restore has accepted this backup, and may have finished the other sets. A node that missed it still has its sync marks.
	if newest != nil && newest.IsRestoring {
		return false
	}
	if slices.ContainsFunc(waiting, func(set *surveyedSet) bool {
		return slices.ContainsFunc(set.older, func(older *diskSurvey) bool { return older.IsRolledBack })
	}) {
		return true
	}
	// Only the set that decides the tables can record a cluster restart, so it has run since its copy.
	return newest != nil && p.needsBranch && table.GetClusterRestart().Number != newest.ClusterRestart.Number
}

// countMissedRestarts counts the cluster restarts after newest, except those of a single group that has no waiting set.
func countMissedRestarts(table *layout.Table, waiting []*surveyedSet, newest *copiedTable) uint64 {
	missedCount := table.GetClusterRestart().Number - newest.ClusterRestart.Number
	for _, restart := range table.GroupRestarts {
		if restart.Number > newest.ClusterRestart.Number && !slices.ContainsFunc(waiting, func(set *surveyedSet) bool {
			return slices.ContainsFunc(set.Disks, func(location layout.Location) bool { return location.Node == restart.Node })
		}) {
			missedCount--
		}
	}
	return missedCount
}

func classifyDisks(set *layout.Set, surveys []*nodeSurvey, parity int, options *RestoreOptions) *surveyedSet {
	classified := &surveyedSet{Set: set}
	disks, knownBoots := make([]*diskSurvey, len(set.Disks)), make([]uint32, len(set.Disks))
	for index, location := range set.Disks {
		disks[index] = surveys[location.Node].findDisk(layout.DiskID{Set: set.ID, Index: layout.DiskIndex(index)})
		if disks[index].CopyStatus != nil {
			classified.online = append(classified.online, disks[index])
			for peer, boot := range disks[index].State.KnownBoots {
				knownBoots[peer] = max(knownBoots[peer], boot)
			}
		}
	}
	copyCount, suspectedCount := 0, 0
	for index, surveyed := range disks {
		if cause := surveyed.explainMissing(knownBoots[index]); cause != "" {
			classified.missing = append(classified.missing, MissingDisk{surveyed.ID.Index, options.GetName(set.Disks[index].Node), cause, surveyed.CopyStatus != nil})
			continue
		}
		classified.usable = append(classified.usable, surveyed)
		if surveyed.IsCopy || surveyed.IsRolledBack {
			classified.older = append(classified.older, surveyed)
		}
		if surveyed.MayBeCopy {
			suspectedCount++
		}
		if surveyed.IsCopy {
			classified.copiedTable = selectNewer(classified.copiedTable, surveyed.CopiedTable)
		}
	}
	for _, surveyed := range classified.online {
		if surveyed.IsCopy {
			copyCount++
		}
	}
	// These are the conditions under which a catch-up fails.
	classified.isWaiting = copyCount > parity || len(classified.older) > 0 && len(classified.usable)-len(classified.older) <= parity
	classified.isSuspected = suspectedCount > parity
	return classified
}

// findDisk accepts a nil survey.
func (n *nodeSurvey) findDisk(id layout.DiskID) *diskSurvey {
	if n == nil {
		return &diskSurvey{ID: id, Error: "its node does not answer, or is superseded"}
	}
	if index := slices.IndexFunc(n.Disks, func(surveyed *diskSurvey) bool { return surveyed.ID == id }); index >= 0 {
		return n.Disks[index]
	}
	return &diskSurvey{ID: id, Error: "its node has another placement table, and no data"}
}

// explainMissing returns "" for a usable disk. knownBoot is the highest that its set knows of it.
func (d *diskSurvey) explainMissing(knownBoot uint32) string {
	switch {
	case d.CopyStatus == nil:
		return d.Error
	case diskapi.IsRetiredBoot(knownBoot) || d.Integrity == diskapi.IntegrityRetired:
		return "it was retired"
	case !d.State.WasComplete:
		return "it is blank or half filled"
	case d.Integrity == diskapi.IntegrityRestored:
		return "it is from an earlier time than the other disks"
	}
	return ""
}

// assignRecovery adds the set's next recovery version to recoveries. It is a time, because it must also exceed the versions
// of the recoveries and restores after the backup, which only an absent disk may know.
// A disk that has missed an earlier recovery or restore gets none, and so stays excluded.
func (s *surveyedSet) assignRecovery(recoveries map[uint64]uint64, now time.Time) {
	var joined, finished uint64
	for _, surveyed := range s.online {
		if joined = max(joined, surveyed.JoinedRecovery); surveyed.State.WasComplete {
			finished = max(finished, surveyed.FinishedRecovery)
		}
	}
	for _, surveyed := range s.online {
		if surveyed.JoinedRecovery >= finished || !surveyed.State.WasComplete {
			recoveries[surveyed.Head.BootID] = max(joined+1, heal.GetRecoveryVersionAt(now))
		}
	}
}

func (s *surveyedSet) listNodes(disks []*diskSurvey) (nodes []layout.NodeIndex) {
	for _, surveyed := range disks {
		nodes = append(nodes, s.Disks[surveyed.ID.Index].Node)
	}
	return nodes
}

// checkMissingCount advises a restore only if hasBackup says that one has begun. It would revert the intact sets too.
func (s *surveyedSet) checkMissingCount(parity int, hasBackup bool) error {
	if len(s.missing) <= parity {
		return nil
	}
	var causes []string
	for _, missing := range s.missing {
		causes = append(causes, fmt.Sprintf("disk %d on %s: %s", missing.Index, missing.Node, missing.Cause))
	}
	advice := "start the absent nodes and mount their drives; no disk is from a backup, so if those are destroyed"
	if hasBackup {
		advice = "start the absent nodes, or " + repeatAdvice + "; if no backup has those disks"
	}
	return newRefusal("set %d lacks %d disks, and its parity is %d (%s); %s, %s", s.ID, len(s.missing), parity, strings.Join(causes, "; "), advice, recoverAdvice)
}

// checkSameStop fails if a disk of a waiting set has seen a later state of another than that has. No stop causes that, however
// long a disk was absent before it: a disk syncs its boot number and each log entry before a peer learns of them.
func (s *surveyedSet) checkSameStop(options *RestoreOptions) error {
	var earlier, later []*diskSurvey
	for _, checked := range s.usable {
		index := checked.ID.Index
		if slices.ContainsFunc(s.usable, func(peer *diskSurvey) bool {
			cursor := peer.SyncCursors[index]
			return peer.State.KnownBoots[index] > checked.State.KnownBoots[index] || cursor.BootID == checked.VotedHead.BootID && cursor.Sequence > checked.VotedHead.Sequence
		}) {
			earlier = append(earlier, checked)
		} else {
			later = append(later, checked)
		}
	}
	if !s.isWaiting || len(earlier) == 0 {
		return nil
	}
	return newRefusal("the disks of set %d are from different stops: those on [%s] have an earlier state than those on [%s]; "+
		"the restore has missed a node, or the backup was not taken while all nodes were stopped; %s; otherwise %s",
		s.ID, options.joinNames(s.listNodes(earlier)), options.joinNames(s.listNodes(later)), repeatAdvice, recoverAdvice)
}

// selectNewer accepts nil tables.
func selectNewer(a, b *copiedTable) *copiedTable {
	if a == nil || b != nil && cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.ClusterRestart.Number, b.ClusterRestart.Number)) < 0 {
		return b
	}
	return a
}

// findCopiedTable returns the newest table of the waiting sets' copies, or nil. Each start of the cluster records a cluster restart,
// so it fails if those differ. It also fails if the copies have since adopted a table with other sets.
func findCopiedTable(table *layout.Table, waiting []*surveyedSet, surveys []*nodeSurvey, options *RestoreOptions) (newest *copiedTable, _ error) {
	var first *surveyedSet
	for _, set := range waiting {
		if set.copiedTable == nil {
			continue
		}
		if first = cmp.Or(first, set); set.copiedTable.ClusterRestart != first.copiedTable.ClusterRestart && !options.AssumeOneStop {
			return nil, newRefusal("sets %d and %d are copies from different stops, unless one was down during the last start before the backup; "+
				"if all disks were copied while every node was stopped, add --assume-one-stop; if two backups are mixed, %s; otherwise %s", first.ID, set.ID, repeatAdvice, recoverAdvice)
		}
		newest = selectNewer(newest, set.copiedTable)
	}
	var unrestored []layout.NodeIndex
	for node, survey := range surveys {
		switch {
		case survey == nil:
		case survey.CopiedTable == nil && survey.HasData:
			unrestored = append(unrestored, layout.NodeIndex(node))
		case newest != nil && survey.CopiedTable != nil && survey.CopiedTable.ClusterRestart == newest.ClusterRestart:
			newest = selectNewer(newest, survey.CopiedTable) // The node may hold only sets that have been replaced.
		}
	}
	if newest == nil || newest.IsRestoring || newest.Version == table.Version {
		return newest, nil
	}
	// During a move of other sets, the set that decides the tables keeps running, and may for example resume lifecycle expiry.
	advice := repeatAdvice
	if waiting[0].ID != table.Sets[0].ID {
		if slices.Equal(newest.SetsDigest, computeSetsDigest(table)) {
			return newest, nil
		}
		advice = "if the disks were only moved, start their nodes on the former disks, and move them again; if they are from a backup, " + repeatAdvice
	}
	return nil, newRefusal("the copies had version %d of the placement table, and have adopted version %d from a node that was not restored [%s]; %s; otherwise %s",
		newest.Version, table.Version, options.joinNames(unrestored), advice, recoverAdvice)
}
