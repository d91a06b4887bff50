package admin

import (
	"testing"

	"shardwalk/internal/cluster/layout"
)

func TestChecksDoNotCountOnADiskThatRefusesCommits(t *testing.T) {
	for _, refusesCommits := range []bool{false, true} {
		cluster, table := newMovingCluster(t)
		reports := make([]nodeReport, len(table.Nodes))
		for index, location := range table.Sets[0].Disks {
			reports[location.Node].Disks = []DiskStatus{{Set: table.Sets[0].ID, Index: layout.DiskIndex(index), State: DiskHealthy}}
		}
		reports[0].Disks[0].RefusesCommits = refusesCommits
		status := buildStatus(cluster, reports)
		name := status.Nodes[0].Name
		for check, err := range map[string]error{"safe-to-stop": status.CheckSafeToStop([]string{"store3"}), "rejoined": status.CheckRejoined([]string{name})} {
			if (err != nil) != refusesCommits {
				t.Errorf("refusesCommits=%t, check=%s: error=%v", refusesCommits, check, err)
			}
		}
		if err := status.CheckSafeToStop([]string{name}); err != nil {
			t.Errorf("refusesCommits=%t: expected that disk's own node to be safe to stop, actual %v", refusesCommits, err)
		}
	}
}
