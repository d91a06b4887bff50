package admin

import (
	"testing"

	"shardwalk/internal/cluster/layout"
)

func TestDiskThatRefusesCommitsDegradesItsSet(t *testing.T) {
	cluster, table := newMovingCluster(t)
	reports := make([]nodeReport, len(table.Nodes))
	for index, location := range table.Sets[0].Disks {
		reports[location.Node].Disks = []DiskStatus{{Set: table.Sets[0].ID, Index: layout.DiskIndex(index), State: DiskHealthy, RefusesCommits: index == 0}}
	}
	if set := buildStatus(cluster, reports).Sets[0]; set.Health != HealthDegraded || set.FaultTolerance != 0 {
		t.Errorf("health=%v, tolerance=%d", set.Health, set.FaultTolerance)
	}
}

func TestDiskWithUndecidedObjectsGivesNoTolerance(t *testing.T) {
	for undecidedCount, expectedTolerance := range []int{1, 0} {
		cluster, table := newMovingCluster(t)
		reports := make([]nodeReport, len(table.Nodes))
		for index, location := range table.Sets[0].Disks {
			reports[location.Node].Disks = []DiskStatus{{Set: table.Sets[0].ID, Index: layout.DiskIndex(index), State: DiskHealthy}}
		}
		reports[0].Disks[0].UnrecoverableObjects, reports[0].Disks[0].UndecidedObjects = 1, undecidedCount
		status := buildStatus(cluster, reports)
		err := status.CheckSafeToStop([]string{"store3"})
		if tolerance := status.Sets[0].FaultTolerance; tolerance != expectedTolerance || (err == nil) != (expectedTolerance > 0) {
			t.Errorf("undecidedCount=%d: tolerance=%d, error=%v", undecidedCount, tolerance, err)
		}
	}
}

// A set that already refuses PUTs must stay restartable.
func TestStopThatWouldEndAllPutsIsNotSafe(t *testing.T) {
	for fullCount, expectedSafe := range []bool{true, false, true} {
		cluster, table := newMovingCluster(t)
		reports := make([]nodeReport, len(table.Nodes))
		for index, location := range table.Sets[0].Disks {
			reports[location.Node].Disks = []DiskStatus{{Set: table.Sets[0].ID, Index: layout.DiskIndex(index), State: DiskHealthy, IsFull: index < fullCount}}
		}
		status := buildStatus(cluster, reports)
		if err := status.CheckSafeToStop([]string{"store3"}); (err == nil) != expectedSafe {
			t.Errorf("fullCount=%d: error=%v", fullCount, err)
		}
		if err := status.CheckSafeToStop([]string{status.Sets[0].Disks[0].Node}); err != nil {
			t.Errorf("fullCount=%d, the node of the first full disk: error=%v", fullCount, err)
		}
	}
}

// A healing disk can refuse new objects without being full, because its rebuild needs its free space.
func TestStopThatWouldLeavePutsToAHealingDiskIsNotSafe(t *testing.T) {
	status := &Status{SetSize: 7, Parity: 2}
	for _, state := range []DiskState{DiskHealthy, DiskHealing} {
		set := &SetStatus{Disks: []DiskStatus{{Node: "stopped", State: DiskHealthy}, {State: DiskHealthy, IsFull: true}, {State: state}}}
		for range 4 {
			set.Disks = append(set.Disks, DiskStatus{State: DiskHealthy})
		}
		if err := status.checkRemainingDisks(set, nil, []string{"stopped"}); (err == nil) != (state == DiskHealthy) {
			t.Errorf("state=%s: error=%v", state, err)
		}
	}
}
