package layout

import "testing"

// deriveLineage applies steps to base: 0 increments the version, and any other value is the id of a cluster restart.
func deriveLineage(base Lineage, steps ...uint64) Lineage {
	for _, id := range steps {
		if id == 0 {
			base.Version++
		} else {
			base.AddClusterRestart(id)
		}
	}
	return base
}

// Two tables are ordered exactly if the steps of one are a prefix of those of the other.
func TestLineagesConflictUnlessOneDescendsFromTheOther(t *testing.T) {
	const maxStepCount = 4
	lineages := map[string]Lineage{"": {Branches: []Branch{{ID: 7}}}}
	for paths, nextID := []string{""}, uint64(1); len(paths[0]) < maxStepCount; paths = paths[1:] {
		for _, step := range "vab" {
			path, id := paths[0]+string(step), uint64(0)
			if step != 'v' {
				id, nextID = nextID, nextID+1
			}
			lineages[path], paths = deriveLineage(lineages[paths[0]], id), append(paths, path)
		}
	}
	isAncestor := func(a, b string) bool { return len(a) < len(b) && b[:len(a)] == a }
	for ownPath, own := range lineages {
		for otherPath, other := range lineages {
			isConflict := ownPath != otherPath && !isAncestor(ownPath, otherPath) && !isAncestor(otherPath, ownPath)
			if own.Precedes(other) != isAncestor(ownPath, otherPath) || own.ConflictsWith(other) != isConflict {
				t.Fatalf("steps %q and %q: actual precedes=%t and conflicts=%t", ownPath, otherPath, own.Precedes(other), own.ConflictsWith(other))
			}
		}
	}
}

func TestOnlyATentativeBranchYieldsToItsFormerLineage(t *testing.T) {
	backup := Lineage{Branches: []Branch{{ID: 7}}}
	base := deriveLineage(backup, 1)
	confirmed := deriveLineage(base, 0)
	confirmed.Branches = []Branch{{ID: 7}, {Generation: 1, ID: 8, FirstVersion: 1}}
	tentative := confirmed
	tentative.IsTentative = true
	for name, testCase := range map[string]struct {
		own, other        Lineage
		isBefore, isAfter bool
	}{
		"its base":                   {tentative, base, false, true},
		"itself":                     {tentative, tentative, false, false},
		"its confirmation":           {tentative, confirmed, true, false},
		"a cluster restart under it": {tentative, deriveLineage(tentative, 2), true, false},
		"a cluster restart of base":  {tentative, deriveLineage(base, 2), true, false},
		"a later version of base":    {tentative, deriveLineage(base, 0, 0), true, false},
		"a restored backup":          {tentative, deriveLineage(backup, 2), false, false},
		"after the confirmation":     {confirmed, deriveLineage(base, 2), false, false},
		"after a cluster restart":    {deriveLineage(tentative, 3), deriveLineage(base, 2), false, false},
	} {
		if isBefore, isAfter := testCase.own.Precedes(testCase.other), testCase.other.Precedes(testCase.own); isBefore != testCase.isBefore || isAfter != testCase.isAfter {
			t.Errorf("%s: actual isBefore=%t and isAfter=%t", name, isBefore, isAfter)
		}
	}
}

func TestLineageKeepsOnlyTheLastClusterRestarts(t *testing.T) {
	first := deriveLineage(Lineage{Branches: []Branch{{ID: 7}}}, 0, 1, 0)
	last := first
	for id := range uint64(2 * maxClusterRestartCount) {
		if last = deriveLineage(last, id+2, 0); !first.Precedes(last) || len(last.ClusterRestarts) > maxClusterRestartCount {
			t.Fatalf("expected a descendant with at most %d cluster restarts, actual %+v", maxClusterRestartCount, last)
		}
	}
}
